# Floats with an integer scale_factor were saved undecodable, or read back as other values

- **Found by:** a lead from the fix in [bug-integer-packing.md](integer-packing.md), then a comparison of 144 encodings.
- **Symptom:** With a fill value, xarray could not open the file. With `_FillValue=None`, 40,000 read back as -25,536 under `np.int16(10)`, and 10.5
  as 10 from `float32`. The earlier fix also refused valid writes of integers: those with an `add_offset`, and rasters.
- **Cause:** The check ran only where xarray's packing in place had failed. What decides is how xarray decodes: in the dtype of `scale_factor`,
  unless there is an `add_offset`, or the stored floats have NaN as their fill value.
- **Fix:** Every packed block is checked by that rule. A raster's `scale_factor` becomes a float, as it does in GDAL.
- **Failed attempts:** None.
- **Cost:** A file that only other libraries could decode is refused too. A float `scale_factor` avoids that.
- **Test:** `tests/integration/test_integer_encodings.py` and `test_integer_scale_factor_with_nodata_is_accepted`.
