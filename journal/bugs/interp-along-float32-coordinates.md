# Linear `interp` along `float32` coordinates returned `float64`

- **Found by:** test of the connectors
- **Symptom:** Unchunked xarray returns `float32` (`interp_with_float32_coordinates_widens`).
- **Cause:** The data was always widened, but SciPy promotes it with the weights, which have the dtype of the coordinates.
- **Fix:** The data keeps its dtype if the weights are `float32`.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_interpolation_along_float32_coordinates_has_the_dtype_of_unchunked_xarray`.
