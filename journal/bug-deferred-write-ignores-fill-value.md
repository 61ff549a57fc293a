# A deferred Zarr write ignored a changed fill value

- **Found by:** connector leads.
- **Symptom:** NaN read as -1, and -2 as NaN (`zarr_deferred_write_ignores_changed_fill_value`).
- **Cause:** It compared four attributes of its own list.
- **Fix:** Zarr and NetCDF compare every attribute that decoding uses, from the encoder's list.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_deferred_writes.py`: `test_second_update_refuses_a_variable_with_another_fill_value`.
