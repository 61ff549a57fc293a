# The result of xr.map_blocks had no encoding

- **Found by:** third client test.
- **Symptom:** A saved result lacked the `grid_mapping` and the packing of `template=`
  (`map_blocks_drops_encoding_of_template`). An encoding that the function set was lost too.
- **Cause:** `PartialObject.assemble_object` built variables without encodings.
- **Fix:** It assigns them. A variable keeps only its links to other variables if there is a template, if its dtype was
  widened, or if its packing equals an input's, which xarray with Dask never passes to the function.
- **Failed attempts:** Passing on the template's packing lost values: see [bug-packing-of-template.md](packing-of-template.md).
- **Cost:** With a template, the program must set a packing on the result or pass it to the writer.
- **Test:** `tests/integration/test_mapped_encodings.py`.
