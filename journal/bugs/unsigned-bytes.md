# Variables with `_Unsigned` were refused, or saved with the wrong sign

- **Found by:** a lead of the connector test, and a comparison of about 1,500 writes with their inputs.
- **Symptom:** An opened variable without a fill value raised `ValueError` for 200 in a byte; xarray alone saves -56. So did `uint8` values with the flag in `attrs`,
  while a negative packed value with that flag was accepted. `rio.to_raster(dtype="float32")` of a variable with a fill value stored -56 for 200, without an error.
- **Cause:** xarray writes `_Unsigned` only with a fill value. The check ignored the flag in `attrs`. For a raster, the signed bytes were cast to the requested dtype.
- **Fix:** The flag is written with an inherited dtype. In `attrs` it counts for unsigned and for packed values; others may be undecoded, and keep the signed range.
  A raster gets the dtype and the fill value that the flag stands for.
- **Failed attempts:** The first two changes alone turned refusals of rasters into wrong values.
- **Cost:** A negative value raises under an inherited flag without a fill value, as it did with one. Packed 32-bit values above the signed range still raise without a fill value.
- **Test:** `tests/integration/test_integer_encodings.py`, `test_unsigned_bytes_keep_their_values`
