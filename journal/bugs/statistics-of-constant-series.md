# Statistics of constant series were infinite

- **Found by:** public reports; client leads
- **Symptom:** `corr_of_constant_series_is_infinite`, `regression_slope_of_constant_series_is_infinite`,
  `standardized_anomaly_of_constant_series_is_infinite`.
- **Cause:** The variance cancelled to exactly 0, while the mean and the cross product kept a rounding residue.
- **Fix:** The state of a mean also holds the value that all its elements share, which replaces the quotient. The
  covariance refines its means before it multiplies deviations.
- **Failed attempts:** None. Sums in `float64` were rejected, because they leave the bug for `float64` data.
- **Weighted means:** `np.average` and xarray's weighted mean track the shared value too.
- **Remainder:** `(x - x.sum() / n) / x.std()` is still infinite. Even a correctly rounded sum does not help:
  `3 * 0.1 / 3 != 0.1`, and the division cannot know that its operand is a sum. NumPy gives 1 or -1 only because its
  `std` is wrong by the same residue. Reproducing that takes two passes over the data with the grouping of `sum`, and
  would turn the NaN of every constant series back into noise.
- **Cost:** One more value per partial mean, and two more passes over a strip that may have a constant series.
- **Test:** `tests/integration/test_constant_series.py`. `test_anomaly_from_a_sum_has_a_finite_ratio_to_std` is an expected failure.
