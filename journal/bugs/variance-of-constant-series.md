# Two statistics of a constant series were rounded

- **Found by:** test of realistic sizes (`standardized_constant_series_is_not_nan`).
- **Symptom:** `std` of a constant `float32` series with gaps was about 1e-12 over several blocks, so its standardized values were 0
  instead of the documented NaN. With weights that have a dimension of regions, they are 1 or -1.
- **Cause:** Each block's center was its rounded `float32` mean, and the merge rounded their differences. Weights with a further
  dimension go to xarray's own quotient.
- **Fix:** A `float32` state moves its center to the mean in double precision. Without a further dimension, elements of weight 0 no
  longer count.
- **Still open:** Weights with a further dimension. The result is that of plain xarray, within rounding.
- **Failed attempts:** Broadcasting the data to the dimensions of the weights was exact, but replaces a matrix product. With 200
  regions it took over 11 s instead of 0.6 s. Commit a5baacce replaced xarray's quotient where the minimum of a series equals its maximum,
  at 1.5 times the time on files. The test of that fix (`weighted_mean_of_file_raises_cluster_memory_error`) found that an ordinary mean
  then raised `ClusterMemoryError` if one reduced field took 27% to 32% of the capacity. That is worse than xarray's rounding, so it was undone.
- **Cost:** A few more operations per element of the state; not measured. Weights that contain 0 take 0.13 s instead of 0.09 s for 95 MB.
- **Test:** `test_variance_with_gaps_is_zero`, `test_mean_is_exact_although_elements_of_weight_zero_differ` and
  `test_mean_with_seasonal_weights_needs_no_room_for_intermediate_fields`; open: `test_mean_with_weights_of_several_regions_is_exact`.
