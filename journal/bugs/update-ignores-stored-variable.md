# An update was assigned to the stored variable without a check

- **Found by:** public reports; the fill attributes by reading the code.
- **Symptom:** A NetCDF update transposed a square field, corrupted character arrays, and mixed up Booleans and numbers. A Zarr
  append cut `Trondheim` to `Tron`, and turned the `missing_value` of raw data into a number
  (`netcdf_update_ignores_dimension_order`, `netcdf_update_corrupts_character_arrays`,
  `netcdf_update_between_booleans_and_numbers_changes_values`, `zarr_append_truncates_encoded_strings`).
- **Cause:** The checks listed known bad conversions of decoded variables. xarray then assigned the encoded values by position,
  with the cast of the format's library, under attributes that it kept.
- **Fix:** `stored_variables.py` runs after the last encoder of every format. It matches dimensions by name, resizes character
  arrays and checks the cast. If the final attributes differ from those of the encoded variable, it decodes each block under both
  and compares. An inherited string width is widened.
- **Failed attempts:** Comparing time units as text refused ordinary files, because xarray respells them.
- **Cost:** Two decodings per block, only if the attributes differ.
- **Test:** `tests/integration/test_stored_values.py`: the tests of dimensions, character arrays, strings and updates that would
  decode differently.

The test of the file fixes found the failed attempt (`netcdf_new_variable_is_refused_beside_time_bounds`).
