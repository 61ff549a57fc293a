# Two statistics of a constant series were rounded

- **Found by:** test of realistic sizes (`standardized_constant_series_is_not_nan`).
- **Symptom:** `std` of a constant `float32` series with gaps was about 1e-12 over several blocks, so its standardized values were 0
  instead of the documented NaN. With weights that have a dimension of regions, they are 1 or -1.
- **Cause:** Each block's center was its rounded `float32` mean, and the merge rounded their differences. Weights with a further
  dimension go to xarray's own quotient.
- **Fix:** A `float32` state moves its center to the mean in double precision. xarray's quotient is replaced where the minimum of
  a series equals its maximum. Without a further dimension, elements of weight 0 no longer count.
- **Still open:** With a further dimension, a series that is constant only within one region has the rounding of plain xarray.
  Extrema per region need the broadcast below.
- **Failed attempts:** Broadcasting the data to the dimensions of the weights passed the test too, but replaces a matrix product. With 200
  regions it took over 11 s instead of 0.6 s.
- **Cost:** A few more operations per element of the state; not measured. Weights with a further dimension take two more passes over
  the data: 1.2 to 1.7 s instead of 0.7 to 1.2 s for a file of 390 MB that does not fit in the cluster. Other weights that contain 0
  take 0.13 s instead of 0.09 s for 95 MB.
- **Test:** `test_variance_with_gaps_is_zero`, `test_mean_with_weights_of_several_regions_is_exact`,
  `test_mean_with_seasonal_weights_is_exact`, and `test_mean_is_exact_although_elements_of_weight_zero_differ`, whose case with
  two regions is an expected failure.
