# Large values in a task's exception arrive as text (open)

- **Found by:** client test
- **Symptom:** Arguments and attributes beyond 384 KiB are replaced by their text.
- **Cause:** An exception travels in one control message.
- **Fix:** None. A control frame has at most 4 MiB, so a higher limit only moves the bound, and a tile has up to 64 MiB.
  One input can fail 10,000 tasks at once, and no node knows yet whose error is the earliest. Keeping every value whole
  would take memory outside the window's budget at the moment of the fault. `fault.inputs` and `fault.rerun_task()` give
  the values.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_debugging.py`: `test_exception_carries_a_tile[400000]`, an expected failure.
