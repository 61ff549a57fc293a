# A comparison counted masked elements as false

- **Found by:** client test
- **Symptom:** `mask_of_nan_operand_is_dropped`.
- **Cause:** A mask over NaN is dropped, but a Boolean result cannot carry the NaN on.
- **Fix:** Such a ufunc raises `TypeError`. A floating-point result still has NaN there.
- **Failed attempts:** Raising for every ufunc with a masked operand removed the NaN mean, and was undone. The manual of release
  0.3.0 accepts a mask over NaN, and a land mask gives right values in every reduction over time. The remainder has no fix short of masked `Array`s: `mean` cannot tell this NaN from one
  that NumPy propagates. Raising would break programs that the manual allows and that are right today, such as
  `np.nanmean(array - masked)`.
- **Cost:** None measured.
- **Test:** `tests/integration/test_value_conversions.py`: `test_comparison_cannot_drop_a_mask_over_nan`.
  `test_mean_skips_the_masked_nan_of_an_operand` is an expected failure.
