# Updates with undecoded times were refused

- **Found by:** second client test. Its leads gave the case of `decode_coords="all"`.
- **Symptom:** `to_netcdf(mode="a")` with an axis in "months since", and a Zarr append of undecoded time bounds, raised `ValueError`.
  A NetCDF update of a dataset that was opened with `decode_coords="all"` raised too, or turned bounds and grid mappings into
  coordinates. A NetCDF update with the same numbers under other time units relabelled the kept variables without an error.
- **Cause:** The checks decoded the stored times even if the written ones were numbers, and then compared only the numbers. A NetCDF
  update replaced the whole encoding, which holds `bounds` and `grid_mapping` after such an opening.
- **Fix:** Stored times stay numbers if the written ones are, and the units of a coordinate are compared. The references stay in the encoding.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_stored_values.py`
