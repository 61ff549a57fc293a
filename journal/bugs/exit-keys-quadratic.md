# An update of thousands of saved arrays stalled the client

- **Found by:** the third test of the driver's fixes.
- **Symptom:** With 4,000 saved arrays, the I/O thread computed for 31 s.
- **Cause:** `find_exit_keys` searched all live arrays once for each saved array, at each poll.
- **Fix:** `Lineage.find_predecessors` and `find_ancestors` answer for all saved arrays in one pass.
- **Failed attempts:** None.
- **Cost:** None. The same program takes 0.8 s.
- **Test:** `test_exit_searches_the_live_arrays_once_for_all_saved_arrays`.
