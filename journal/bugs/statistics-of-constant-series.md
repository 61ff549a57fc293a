# Statistics of constant series were infinite

- **Found by:** public reports; client leads
- **Symptom:** `corr_of_constant_series_is_infinite`, `regression_slope_of_constant_series_is_infinite`,
  `standardized_anomaly_of_constant_series_is_infinite`.
- **Cause:** The variance cancelled to exactly 0, while the mean and the cross product kept a rounding residue.
- **Fix:** The state of a mean also holds the value that all its elements share, which replaces the quotient. The
  covariance refines its means before it multiplies deviations.
- **Failed attempts:** None. Sums in `float64` were rejected, because they leave the bug for `float64` data.
- **Weighted means:** `np.average` and xarray's weighted mean track the shared value too, also for integers.
- **Remainder:** `(x - x.sum() / n) / x.std()` is still infinite. Even a correctly rounded sum does not help:
  `3 * 0.1 / 3 != 0.1`, and the division cannot know that its operand is a sum. NumPy gives 1 or -1 only because its
  `std` is wrong by the same residue. Reproducing that takes two passes over the data with the grouping of `sum`, and
  would turn the NaN of every constant series back into noise.
- **An exact sum, measured:** For 2,000 random constants and lengths of 60, 365 and 600, `n * c / n != c` in 5% to 15% of the cases, so those
  stay infinite. Tracking constants as the mean does takes 1.4 times the time of a sum along the first axis of 115 MB, 1.7 times from a file, and 2.4
  times if a quarter of the series are 0. Dask gives no infinity, but values above 1.5 for up to 5% of `float32` constants. NumPy gives infinity
  for up to 5% if the program multiplies by `1 / n`.
- **Two more prototypes:** See [the review](../measurements/review-of-rasters-and-local-values.md#constant-series). Neither is sound.
- **Why no value of `std` serves both forms:** With the same divisor `d`, `0 / d` is NaN only if `d` is 0 or NaN, and a residue divided by 0 is infinite.
  So either the residue vanishes, which no sum achieves for 5% to 15% of the constants, or the NaN of `mean()` goes. A `std` of at least one unit in the last
  place whenever a sum can round would provably never be infinite where NumPy is finite, at no cost. It was not built: `std() > 0` would stop finding
  constant series, and the common form would give 0 instead of NaN, so that sea ice enters an area mean. NumPy's own formula has the same two effects.
- **Weights with a further dimension:** Not attempted in code. The reducer would need the data broadcast to each region, in place of one matrix product.
- **Cost:** One more value per partial mean, and two more passes over a strip that may have a constant series.
- **Test:** `tests/integration/test_constant_series.py`. `test_anomaly_from_a_sum_has_a_finite_ratio_to_std` is an expected failure.
