# Readers of overwritten files were refused or lost

- **Found by:** a test with a user's programs, and a test of the connectors.
- **Symptom:** With scratch, overwriting a store that does not fit raised `ClusterMemoryError`, and a loop of region writes
  stopped halfway. After a refusal, deleting the reader did not help. `ro.store` into a `zarr.Array` made its readers raise
  `SourceChangedError`, including its own source.
- **Cause:** The old values were always stored on the nodes. The traceback of the refusal kept the deleted array in a reference
  cycle. `store` knew nothing of files.
- **Fix:** Values and patches that do not fit go to scratch. The collector runs before such a load. `store` protects the readers
  of the chunks that it assigns.
- **Failed attempts:** None. Dask's own `store` and `to_zarr` of Dask data remain writes of another program, after which a reader
  raises.
- **Cost:** The expressions of the live arrays are traversed twice per write.
- **Test:** `tests/integration/test_overwritten_readers.py`.
