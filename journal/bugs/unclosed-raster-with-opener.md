# An unclosed raster with an opener crashes the exit (open)

- **Found by:** a lead from the test of the fixes.
- **Symptom:** A program that leaves a raster with `opener=` of fsspec's HTTP file system open ends with a segmentation fault, after its
  `atexit` functions. rioxarray 0.19 with rasterio 1.4.4 does the same without a client. A closed raster, or one that is collected earlier, did not crash.
  Separately, a client aborted with `std::length_error` inside `open_rasterio` when the opener's first read of a mask file failed.
- **Cause:** rasterio gives GDAL a borrowed reference to the Python file. During finalization, its `pyopener_close` frees that object twice.
- **Fix:** None. Tasks close their dataset after each read, and so does every other test that has an opener.
- **Failed attempts:** Keeping rasterio's table of open files alive did not prevent the crash. Closing the datasets in an `atexit` function was
  rejected: it could run, and crash, before the client's final commit.
- **Cost:** None.
- **Test:** `tests/known_issues/test_raster_openers.py`, an expected failure.
