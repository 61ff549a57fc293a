# An interrupted connect blocked the cluster

- **Found by:** client test
- **Symptom:** `interrupted_connect_blocks_the_cluster`.
- **Cause:** The constructor of `ThreadBackend` started the thread, before anything could close it.
- **Fix:** The client registers `close` first, and then starts the thread.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_retained_arrays.py`: `test_interrupted_connect_leaves_no_driver_thread`.
