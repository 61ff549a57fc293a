# The result of xr.map_blocks had no encoding

- **Found by:** third client test.
- **Symptom:** A saved result lacked the `grid_mapping` and the packing of `template=`
  (`map_blocks_drops_encoding_of_template`). An encoding that the function set was lost too.
- **Cause:** `PartialObject.assemble_object` built variables without encodings.
- **Fix:** It assigns them. A variable keeps only its links to other variables if its dtype was widened, or if there is no
  template and its packing equals an input's, which xarray with Dask never passes to the function.
- **Failed attempts:** None.
- **Cost:** A saved result is rounded to the packing of its template, as in xarray, and raises if it overflows that.
- **Test:** `tests/integration/test_mapped_encodings.py`.
