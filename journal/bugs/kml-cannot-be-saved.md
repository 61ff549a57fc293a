# A KML or KMZ overlay could not be saved

- **Found by:** a lead of the connector test, and the test of the stores (`kml_and_kmz_cannot_be_saved`).
- **Symptom:** `rio.to_raster("a.kml")` raised `IsADirectoryError`, where release 0.3 failed only at the second write. `a.kmz` always failed.
- **Cause:** The tiles of a KML overlay are in directories, which were copied like sidecar files. GDAL took the staging directory `.a.kmz.reorder-*` for the archive.
- **Fix:** A new directory is staged whole. In an existing one each file is published by itself, so that unrelated entries stay. GDAL reaches the staging
  directory of a KMZ file through a temporary symbolic link.
- **Failed attempts:** None.
- **Cost:** Replacing an overlay of 700 files takes twice as long as creating it.
- **Test:** `test_kml_overlay_is_written_and_replaced`, `test_tiles_of_a_kml_overlay_keep_unrelated_files`
