# A raster with an opener crashed the client

- **Symptom:** A program that left rasters with `opener=` open ended with a segmentation fault, after its `atexit` functions. A failed read of
  the opener's file aborted the process with `std::length_error`. rioxarray 0.19 with rasterio 1.4.4 does both without a client.
- **Cause:** rasterio gives GDAL a borrowed reference to the Python file, and keeps the file alive in a dictionary whose key it is. The
  interpreter's finalization frees that dictionary. Two files of fsspec with one path are also equal keys, so opening a raster twice
  freed a file that GDAL still used.
- **Fix:** While a client is connected, `rasterio.open` wraps each such file in a proxy that compares by identity. During an
  opening or a read of rioxarray, a read error becomes a short read, and is raised afterwards. An `atexit` function closes the datasets; the final commit does not use them.
- **Failed attempts:** Keeping rasterio's dictionary alive. Closing in `atexit` alone, which raised `SystemError` for the equal keys.
- **Remainder:** A failed read in the program's own `dataset.read` behaves as without a client.
- **Test:** `tests/known_issues/test_raster_openers.py`.
