# Tiles of xr.map_blocks had no encoding

- **Found by:** client leads
- **Symptom:** `tile.encoding.get("scale_factor", 1)` gave the default.
- **Cause:** Tiles were assembled from dimensions, values and attributes alone.
- **Fix:** Tiles get the encodings of their variables and dataset. For the result, see
  [bug-encodings-of-mapped-results.md](encodings-of-mapped-results.md).
- **Failed attempts:** None.
- **Cost:** The encodings travel with the function, so executors import zarr for the codecs of a store.
- **Test:** `tests/integration/test_value_conversions.py`: `test_map_blocks_passes_encodings`.
