# Two statistics of a constant series were rounded

- **Found by:** test of realistic sizes (`standardized_constant_series_is_not_nan`).
- **Symptom:** `std` of a constant `float32` series with gaps was about 1e-12 over several blocks, so its standardized values were 0
  instead of the documented NaN. With weights that have a dimension of regions, they are 1 or -1.
- **Cause:** Each block's center was its rounded `float32` mean, and the merge rounded their differences. Weights with a further
  dimension go to xarray's own quotient.
- **Fix:** A `float32` state moves its center to the mean in double precision.
- **Still open:** The weights. The result is that of plain xarray, within rounding. Broadcasting the data would read a file once per
  region, so that was not attempted. The manual states the condition.
- **Cost:** A few more operations per element of the state; not measured.
- **Test:** `test_variance_with_gaps_is_zero`; open: `test_mean_with_weights_of_several_regions_is_exact`.
