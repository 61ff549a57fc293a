# A crash during passes raised ClusterMemoryError

- **Found by:** core leads.
- **Symptom:** The same line succeeded when it was repeated (`node_crash_in_passes_raises_memory_error`).
- **Cause:** The replay kept buffers that were sized for the former members.
- **Fix:** Such a launch raises `NodeLostError` at a committed state, and says to repeat the line.
- **Failed attempts:** None.
- **Cost:** The passes are not planned again automatically.
- **Test:** `tests/simulation/test_node_loss_errors.py`.
