# A raster whose opener is a cache raised

- **Found by:** test of the last fixes (`cached_opener_raster_needs_server`, `filecache_opener_counts_as_changed`).
- **Symptom:** With `simplecache`, a downloaded raster cannot be read during an outage; 0.3.0 read it. With `blockcache`, or `filecache`
  and sidecar files, a chunked read raises `SourceChangedError`, as in 0.3.0.
- **Cause:** The version check of openers asks the server. `identify_reader` takes the cache's directory for an input.
- **Fix:** A cache is asked for no version, and its directory is no input. The raster is pinned, so a replacement that another node downloads raises.
- **Test:** `test_cached_raster_is_read_during_an_outage`, `test_raster_is_read_through_a_block_cache`.

Superseded by [Checks of remote rasters](../decisions/remote-raster-checks.md).
