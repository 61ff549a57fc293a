# An error of two tiles named a third

- **Found by:** array test
- **Symptom:** `reduction_fault_names_valid_tile`.
- **Cause:** An error that no tile repeated alone was attributed to the block's first tile.
- **Fix:** The executor marks such an error, and its fault covers the block.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_uncertain_regions.py`: `test_error_that_needs_two_tiles_names_both`.
