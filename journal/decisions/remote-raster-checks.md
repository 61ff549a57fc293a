# Checks of remote rasters

## Problem

A raster at a URL was checked by the ETags of at most 64 files, or of 8 if it had more, and by opening the same sources again to compare their
masks. Changes of other sources went unnoticed, mirrors raised, and five kinds of failed mask request unmasked cells: at the opening, after the
eighth source, for a streaming source, without range requests, and under other GDAL options. GDAL takes a sidecar file that it cannot fetch for an absent one.

## Decision

- A raster whose files are all in an object store, and which has no sources, is compared with their ETags after each read. The values of every
  other remote raster are pinned, in tasks and in the client. A differing size, shape, dtype or transform raises even before the first read.
- An HTTP ETag decides whether GDAL's cache is dropped, and raises only with a `Last-Modified` after the opening. A VRT drops it before each read, so no read combines an old header with new bytes.
- A mask is verified against the dataset that was really read. If that dataset has no stored mask, a request must show that the `.msk` file is absent,
  and an `.aux.xml` file must not have another nodata value. The raster is verified at its opening. The sources of a VRT that uses masks are verified
  after each read, through `GDALGetOpenDatasets`. A read that fills GDAL's pool of 100 sources is halved, because the pool closes the first ones.
- `GDALGetOpenDatasets` does not tell which thread owns a dataset. If another thread has been in `rasterio.open` during the read, the sources are
  opened again by name and verified, and the read is repeated and compared. Without that repetition, one failed request unmasked cells.
  A lock around `rasterio.open` was not tried, because rioxarray opens files under the lock that its reads need.
- The statuses 404 and 410 mean absent. A bucket that its reader may not list answers 403, so 400 and 403 mean absent if they recur after a successful
  request for the raster, and for an absent name too. That costs three more requests per sidecar file on such a server. Any other failure raises.

| Option for the sources of a VRT | Why not |
| --- | --- |
| Resolve all at the opening | Over 50,000 requests for a mosaic of 26,000 sources, and a later read can still lose a mask |
| Open each again around the read, as before | It examines another handle than the one that was read |
| Collect GDAL's warnings | A failed streaming request emits none, and the reading of `.aux.xml` silences them |
| A file system plugin that is strict | It cannot delegate to the handler that it replaces |

## Requests

Against a local HTTP server, with 2 executors. The machine was loaded, so the times are omitted; those of local rasters showed no difference.

| Case | Opening, 0.4 | Opening, now | Reading, 0.4 | Reading, now |
| --- | --- | --- | --- | --- |
| One GeoTIFF in 16 tiles | 39 | 41 | 64 | 64 |
| The same without `chunks=`, 20 pixels | 39 | 41 | 21 | 21 |
| VRT of 30 sources in 8 tiles | 30 | 0 | 362 | 302 |
| The same without `chunks=`, 20 pixels | 30 | 0 | 609 | 220 |

## Limits

- A change of a VRT's source, or one that keeps the size and has no new ETag and time, gives old values in regions that were read and new ones in the others.
- A server that refuses every absent name hides that it also refuses one existing mask file.
- Whether a VRT uses masks is read from its XML, and assumed if a remote source has an unknown suffix. That misses a nested VRT that is named like a TIFF.
- A read in the client of a VRT that uses masks can still use a source that GDAL has opened for another thread's VRT, and its listing can meet a dataset
  that another thread is closing. Neither crashed in a stress run of 10 s.

## Tests that changed

- `test_replaced_indirect_source_is_detected`, `test_replaced_source_of_a_vrt_is_detected` and
  `test_replaced_source_of_an_unchunked_nested_vrt_is_detected` read once before the change, which is the contract of a pinned source.
- `test_failed_sidecar_request_of_a_vrt_unmasks_no_value[False]` set the deleted limits to 0. It now has 105 real sources.
- `test_mask_comparison_opens_no_streaming_handle` hooked a deleted function. It now requires that no source is open during a verification.
- `test_time_of_a_slowly_generated_raster_is_no_version` was deleted with the probe that it tested.
