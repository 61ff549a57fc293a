# One costly block got a whole launch refused

- **Found by:** test of the capacity fixes.
- **Symptom:** See `patch_in_middle_block_is_refused_as_repeated_work`.
- **Cause:** The estimate of repeated work took the middle block for all.
- **Fix:** Nine blocks must confirm an excess, and the others count like the cheapest of them.
- **Failed attempts:** None.
- **Cost:** A launch with one cheap sampled block is admitted, however costly its other blocks are.
- **Test:** `test_one_costly_block_does_not_get_a_launch_refused`.
