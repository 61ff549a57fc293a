# `compute=False` replaced the source of its own Dask data

- **Found by:** public reports.
- **Symptom:** The store held only NaN (`deferred_overwrite_of_dask_source_writes_nan`).
- **Cause:** The first update replaced the files before the Dask graph had read them.
- **Fix:** A Dask array whose graph names a replaced file or Zarr array is loaded first, or refused if it exceeds a quarter of the
  free memory. Refusing all Dask data over an existing target would break the rerun of a template.
- **Failed attempts:** None.
- **Cost:** One traversal of the graph per variable when a target is replaced. [Computed paths](deferred-write-computed-path.md) are a separate bug.
- **Test:** `tests/integration/test_deferred_writes.py`: `test_dask_data_survives_the_replacement_of_its_source`.
