# The second update of `to_netcdf(compute=False)` repeated the whole call

- **Found by:** public reports, connector test.
- **Symptom:** It reverted corrections, stored later values of NumPy variables, and rejected the file of the first update. SciPy
  published a truncated file (`deferred_netcdf_write_reverts_later_updates`, `netcdf_deferred_write_stores_later_values`,
  `deferred_netcdf_write_rejects_its_own_file`, `netcdf3_deferred_write_publishes_truncated_file`).
- **Cause:** It called `to_netcdf(mode="a")` with the same dataset. SciPy omits the records of an unwritten variable.
- **Fix:** The first update keeps the encoded arrays, and the second assigns only those. SciPy's new variables are filled.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_deferred_writes.py`: `test_second_update_writes_only_the_chunked_variables`,
  `test_second_update_accepts_the_file_of_the_first`.
