# `compute=False` replaced a file that its own task opens by a computed path

- **Found by:** review of the fix for graphs that name their source.
- **Symptom:** The task read the new, empty file, and the old values were lost.
- **Cause:** Only paths that appear in the graph were compared with the target.
- **Fix:** When a target is replaced, every Dask array whose graph holds code that is neither a known library's nor provably
  stateless is loaded first. The arrays are computed as one graph, so a shared task runs once.
- **Still open:** Such arrays above a quarter of the available memory. The first update must publish the new metadata, because
  other programs write regions into it. A task opens the public path with any library, in any process, so it cannot be given the old
  files afterwards. The only other choices are to compute or to refuse every large template, which would break its rerun.
- **Failed attempts:** None.
- **Cost:** Over an existing target, such a graph runs at the call, even if the result is never computed.
- **Test:** `tests/integration/test_deferred_writes.py`; the remainder in `tests/known_issues/test_write_limits.py`.
