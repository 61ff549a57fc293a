# Dataset.map_blocks refused time bounds in a model calendar

- **Found by:** the fourth connector test (`map_blocks_refuses_cftime_bounds`).
- **Symptom:** `TypeError` about `dtype=object` for any CMIP file with `time_bnds` in a 365-day or 360-day calendar.
- **Cause:** Every data variable became an output of the launch, which cannot hold Python objects.
- **Fix:** Such a variable is copied from the input or the template, and each tile's result is compared with it, as for a coordinate.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_mapped_objects.py`
