# The comparison of a VRT's source masks hung, warned and raised in correct programs

- **Found by:** the test of the fixes (`streaming_mask_check_deadlocks_on_serial_server`, `nested_local_vrt_gives_false_georeference_warning`, and three leads).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A read of 4 `/vsicurl_streaming/` sources from a server with 4 workers never returned | Each compared source held an unfinished GET | Undone: the comparison uses range requests, after clearing GDAL's cache |
| A nested VRT gave a false `NotGeoreferencedWarning` | `list_raster_files` called `rasterio.open` | `open_source` does not read the geotransform |
| Threaded reads left a warning filter installed | `warnings.catch_warnings` is not thread-safe | The same; no filter is needed |
| A read raised during an outage of a source's `.aux.xml` | Nodata values were compared even if the VRT does not use them | They count only if they define a mask band that the VRT reads |
| A read raised if `GDAL_DISABLE_READDIR_ON_OPEN` was set after opening | Only the options of `rasterio.Env` were compared with the opening's | Environment variables and `set_gdal_config` count too. If they differ, the client compares no mask |

- **Failed attempts:** None.
- **Still open:** The mask of a streaming source is not compared if its server has no range requests (an expected failure).
- **Cost:** A read without `chunks=` raises during an outage of a sidecar file that defines a used mask, even if the source is already open or outside
  the window: GDAL does not tell which sources are open, and the alternative is a wrong value. Each read compares all recorded sources, so one row
  of a mosaic of 30 masked sources takes 300 requests instead of 30 from a server that sends `Cache-Control: no-cache`.
- **Test:** In `tests/optional_packages/test_raster_masks.py`: `test_mask_comparison_opens_no_streaming_handle`,
  `test_nested_vrt_without_geotransform_emits_no_warning`, `test_read_installs_no_warning_filter`,
  `test_outage_of_an_unused_nodata_value_is_ignored`, `test_open_vrt_is_read_after_sidecar_files_are_disabled`.

Superseded by [Checks of remote rasters](../decisions/remote-raster-checks.md).
