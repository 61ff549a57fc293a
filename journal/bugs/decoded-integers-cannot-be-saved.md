# Opened integers with units="days" or an integer scale_factor could not be saved

- **Found by:** third client test.
- **Symptom:** `ValueError` for the value -9223372036854775808, or `UFuncTypeError` (`unchanged_day_counts_cannot_be_saved`).
- **Cause:** xarray masks integers with time units by the least int64. The block encoder dropped the units, and the check
  knew that value only for time dtypes. xarray also divides by `scale_factor` in place, which works for integers only in Dask.
- **Fix:** The encoder and the check treat that value as missing under xarray's conditions. Packing that NumPy refuses in
  place is done in float64.
- **Failed attempts:** That also accepted packings that cannot be read back: see [bug-integer-packing.md](integer-packing.md).
- **Cost:** None.
- **Test:** `tests/integration/test_integer_encodings.py`.
