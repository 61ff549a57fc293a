# A deferred write ignored a changed fill value or changed labels

- **Found by:** connector leads; the labels by reading the code.
- **Symptom:** NaN read as -1, and -2 as NaN (`zarr_deferred_write_ignores_changed_fill_value`). Values were stored under the
  coordinates of a later write.
- **Cause:** The second update compared four attributes of its own list.
- **Fix:** Zarr and NetCDF compare every attribute that decoding uses, and the index coordinates of the written region.
- **Failed attempts:** None.
- **Cost:** A correction of an index between the two updates raises too, because it cannot be told from a replacement.
- **Test:** `tests/integration/test_deferred_writes.py`: the tests `test_second_update_refuses_*`.
