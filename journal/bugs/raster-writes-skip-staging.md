# Some raster writes were not staged, and none was checked

- **Found by:** connector test, earlier records; the `Dataset` case by reading rioxarray.
- **Symptom:** A failure destroyed the old file with `compute=False` or a colon in the path. Packed values wrapped. A full disk
  published a truncated file (`deferred_raster_write_destroys_old_file`, `raster_path_with_colon_is_not_staged`,
  `raster_packing_overflow_is_not_checked`, `raster_full_disk_publishes_truncated_file`). The packed variables of a `Dataset` were
  scaled twice.
- **Cause:** Any colon counted as a URL, rioxarray imports the encoder by name, and rasterio only logs the errors of closing a
  file.
- **Fix:** Every local path is staged. rioxarray uses the checked encoder, and its cast is checked. Before publication the disk
  must have room for a probe, and the raster is read back; that of a lossless format must have the checksum of the encoded values.
- **Failed attempts:** None.
- **Cost:** Each raster is read once more.
- **Test:** `tests/optional_packages/test_raster_writes.py`.
