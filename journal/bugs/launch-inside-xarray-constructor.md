# A fallible launch inside a constructor of xarray crashed

- **Found by:** earlier records
- **Symptom:** `day_resolution_variable_recurses`.
- **Cause:** `capture_arguments` inspected the uninitialized instance.
- **Fix:** It skips the first parameter of `__init__`.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_value_conversions.py`: `test_variable_accepts_days`.
