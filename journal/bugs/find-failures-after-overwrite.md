# find_failures listed good tiles after an overwrite

- **Found by:** earlier records
- **Symptom:** `find_failures_lists_good_tiles`.
- **Cause:** Every tile failed with `SourceChangedError`.
- **Fix:** `find_failures` raises that error, unless the fault itself is one.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_uncertain_regions.py`: `test_find_failures_raises_after_its_source_is_overwritten`.
