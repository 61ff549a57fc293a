# A deferred write ignored a changed fill value or changed labels

- **Found by:** connector leads; the labels by reading the code.
- **Symptom:** NaN read as -1, and -2 as NaN (`zarr_deferred_write_ignores_changed_fill_value`). Values were stored under the
  coordinates of a later write.
- **Cause:** The second update compared four attributes of its own list.
- **Fix:** Zarr and NetCDF compare every attribute that decoding uses, and the index coordinates of the written region.
- **Failed attempts:** The test of the later fixes found two regressions in NetCDF. The labels were read under a lock of
  `dask.distributed`, which cannot pickle the open file (`deferred_h5netcdf_write_fails_beside_dask_client`). A dimension's first
  coordinate counted as a change (`added_coordinate_refuses_deferred_netcdf_write`).
- **Cost:** A correction of an index between the two updates raises too, because it cannot be told from a replacement.
- **Test:** `tests/integration/test_deferred_writes.py`: the tests `test_second_update_refuses_*`,
  `test_second_update_accepts_an_added_coordinate`; `tests/optional_packages/test_distributed_writes.py`.
