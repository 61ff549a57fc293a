# A comparison counted masked elements as false

- **Found by:** client test
- **Symptom:** `mask_of_nan_operand_is_dropped`.
- **Cause:** A mask over NaN is dropped, but a Boolean result cannot carry the NaN on.
- **Fix:** Such a ufunc raises `TypeError`. A floating-point result still has NaN there.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_value_conversions.py`: `test_comparison_cannot_drop_a_mask_over_nan`.
