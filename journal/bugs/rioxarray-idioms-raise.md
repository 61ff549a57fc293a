# Deferred raster writes and rasters in memory raised

- **Found by:** third client test (`rioxarray_idioms_raise`).
- **Symptom:** `to_raster(lock=..., compute=False)` of an `Array` returned `None`. A chunked raster in a `MemoryFile` raised `RasterioIOError`.
- **Cause:** rioxarray defers only Dask data. A `/vsimem` path was sent to tasks, whose processes lack that file.
- **Fix:** The write still happens at the call, and returns an object whose `compute` does nothing. A raster in memory is loaded at opening.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/optional_packages/test_raster_writes.py`
