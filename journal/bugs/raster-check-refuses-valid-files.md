# The check of a written raster refused valid files

- **Found by:** the fourth connector test (`copy_of_jpeg_raster_is_discarded`).
- **Symptom:** "GDAL has stored other values" for the copy of a JPEG-compressed GeoTIFF, and for `float32` data with a packing but no encoded dtype.
- **Cause:** The check took the compression and the dtype from the arguments. rioxarray also takes them from the opened file and from the data.
- **Fix:** The profile of the written file decides too, and packed values are cast, with a check, to the dtype of the data before their checksum.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_copy_of_a_jpeg_raster_is_accepted` and `test_packing_without_a_dtype_is_checked_in_the_dtype_of_the_data`
