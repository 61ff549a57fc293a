# `dask.array.to_zarr` and `to_icechunk` bypassed the checks

- **Found by:** connector test, connector leads.
- **Symptom:** 40000 and NaN were stored in `int16` as other numbers. A failed append of Dask data stayed in an Icechunk session
  (`dask_to_zarr_overflow_is_not_checked`, `dask_to_zarr_stores_nan_as_zero`, `icechunk_write_of_numpy_data_is_not_checked`,
  `icechunk_failed_append_of_dask_data_stays_in_session`).
- **Cause:** The sink cast with `astype`. `to_icechunk` used Icechunk's own writer unless the data held a `reorder` array.
- **Fix:** A write to an existing `zarr.Array` uses the checked cast of updates. `to_icechunk` always calls `to_zarr`.
- **Failed attempts:** Routing alone broke new groups and variables, because Icechunk raises for reads below a missing node.
  Transactions now read it through `icechunk_view.py`.
- **Cost:** Dask data for Icechunk passes through the client.
- **Test:** `tests/integration/test_stored_values.py`: `test_dask_to_zarr_checks_the_cast_to_an_existing_array`,
  `test_to_icechunk_is_a_checked_transaction_for_numpy_and_dask_data`.

The test of the file fixes found the failed attempt (`icechunk_second_group_cannot_be_written`).
