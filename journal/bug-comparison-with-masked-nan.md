# A comparison counted masked elements as false

- **Found by:** client test
- **Symptom:** `mask_of_nan_operand_is_dropped`.
- **Cause:** A mask over NaN is dropped, but a Boolean result cannot carry the NaN on.
- **Fix:** Such a ufunc raises `TypeError`. A floating-point result still has NaN there.
- **Failed attempts:** None. The remainder has no fix short of masked `Array`s: `mean` cannot tell this NaN from one
  that NumPy propagates. Raising would break programs that the manual allows and that are right today, such as
  `np.nanmean(array - masked)`.
- **Cost:** None measured.
- **Test:** `tests/integration/test_value_conversions.py`: `test_comparison_cannot_drop_a_mask_over_nan`.
