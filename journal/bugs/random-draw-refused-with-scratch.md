# A draw with an array parameter was refused even with scratch

- **Found by:** running the operations of the guide on data that does not fit.
- **Symptom:** `generator.normal(archive)` raised `ClusterMemoryError` on a client with scratch.
- **Cause:** Such a draw can fail, so it cannot stay an expression, and it never asked for scratch.
- **Fix:** Its stage is exported like that of a function.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_random_arrays_in_scratch.py`.
