# A rejected client listed its former published names

- **Found by:** operator test, as a lead (three times, after a restore).
- **Symptom:** `get_published_names()` returned names that the restored cluster lacked, while the calls that wait raised `ClusterError`.
- **Cause:** It reads the client's copy of the catalog, without a check that the client still runs.
- **Fix:** It raises the error that stopped the client.
- **Cost:** None.
- **Test:** `tests/integration/test_stopped_client.py`, which stops the client by a shutdown. A rejection sets the same state.
