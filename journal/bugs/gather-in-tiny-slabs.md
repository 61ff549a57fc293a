# A gather after a launch in passes took thousands of launches

- **Found by:** third client test.
- **Symptom:** `apply_ufunc(...).compute()` of a result that does not fit took hours instead of 2 s (`gather_after_large_function_does_not_finish`).
- **Cause:** The gather sized its slabs by the free capacity, which is 0 until the launch before it has retired with its buffers.
- **Fix:** A gather that needs slabs first waits until earlier launches have retired.
- **Failed attempts:** The same wait in `files/streaming.py` was left out: its slabs had full size in both modes, so no test failed without it.
- **Cost:** Such a gather no longer overlaps with the launches before it.
- **Test:** `tests/integration/test_capacity_margins.py`: `test_slabs_do_not_shrink_for_the_buffers_of_an_unretired_launch`.
