# Time bounds could not be saved after Dataset.map_blocks

- **Found by:** the fourth connector test (`mapped_time_bounds_cannot_be_saved`).
- **Symptom:** For 3-hourly data in units of days, the write raised that `time_bnds` cannot be stored with `dtype=int64`.
- **Cause:** The result drops the encoding of the bounds. xarray gives them the units of `time`, and chunked times default to `int64`.
- **Fix:** They get `float64`, unless `time` is stored as `int64`, whose units may be too fine for it.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_time_bounds_at_fractions_of_their_units_are_saved`
