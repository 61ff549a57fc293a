# Indirectly named sources of a VRT were not checked

- **Found by:** the test of the fixes (`indirect_vrt_source_is_not_checked`).
- **Symptom:** A replaced source named `http://...`, `vrt://...` or `GTIFF_DIR:1:/vsicurl/...`, or below `inner.vrt?signature=...`, was read silently.
  Below `vrt://` and the signed URL, a 503 for the mask file unmasked all cells.
- **Cause:** `find_remote_file` knew only `/vsi` paths, and a nested VRT was recognized only by the end of its name.
- **Fix:** `find_remote_file` and `is_vrt_name` recognize these names.
- **Failed attempts:** None.
- **Still open, and not attempted:** Other drivers' prefixes that GDAL leaves in its list of files, such as `DERIVED_SUBDATASET:` (an expected failure):
  each has its own syntax. A nested VRT without the suffix `.vrt`: finding it means opening every source.
- **Cost:** One more request for each such source in each read.
- **Test:** `test_replaced_indirect_source_is_detected`, `test_outage_of_an_indirect_source_unmasks_no_value`

Superseded by [Checks of remote rasters](../decisions/remote-raster-checks.md).
