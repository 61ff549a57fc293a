# Two chained functions restarted executors without end

- **Found by:** client test.
- **Symptom:** The consumer never returned (`chained_large_results_restart_executors_forever`).
- **Cause:** One task ran both functions, and the first made the executor stale for the second.
- **Fix:** If the first task of an executor requires a restart, it raises `ClusterMemoryError`.
- **Failed attempts:** None.
- **Cost:** Such a chain is refused.
- **Test:** `tests/integration/test_bounded_retries.py`.
