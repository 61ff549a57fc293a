# Ctrl-C could hang a write through the client

- **Found by:** the test of the file fixes.
- **Symptom:** About one in 1,300 randomly timed interrupts made `to_netcdf` hang (`interrupt_in_streamed_write_hangs`).
- **Cause:** The interrupt left the condition of a `Future` acquired. The worker blocked in `set_result`, and `stream_array` joined it.
- **Fix:** `stream_array` exchanges slabs and results with its thread through `SimpleQueue`, whose operations are atomic.
- **Failed attempts:** None.
- **Cost:** The same race in `Thread.start` can leave a blocked daemon thread, which writes nothing.
- **Not examined:** The client's other uses of `ThreadPoolExecutor`, for fingerprints, opened arrays and object stores, may have the same race.
- **Test:** `tests/integration/test_netcdf_interrupts.py`: `test_interrupt_after_any_lock_operation_ends_a_streamed_write`.
