# A replaced raster left its projection and world files

- **Found by:** third client test (`raster_overwrite_keeps_old_projection_file`).
- **Symptom:** A grid without a CRS was read with the CRS of the file that it had replaced.
- **Cause:** GDAL removes all files of a dataset that it replaces. A staged write removed only `.aux.xml`, `.msk` and `.ovr`.
- **Fix:** It also removes the files that GDAL lists for the old dataset and that share its stem, except the sources of a VRT.
- **Failed attempts:** None.
- **Cost:** The old raster is opened once.
- **Test:** `tests/optional_packages/test_raster_writes.py`
