# A source without versions is pinned at its first read

## Problem

Opening sampled a store that it could not list: the versions of 64 chunks, of all if there were at most 1,024, or their digests up to 16 MiB. The rest was
compared with the server's clock. A dataset without `chunks=` was examined only up to 20,000 chunks. Above each limit a change gave wrong values silently, and
OPeNDAP was not checked at all. Expected failures showed each case. In the other direction, a mirror's ETag raised for an unchanged file.

A [review](../measurements/review-of-sources.md) later made the cells smaller, and added two checks of NetCDF files before their first read.

## Options

| Option | Result |
| --- | --- |
| Warn once, and take the values of each read | Two reads of one array still differ. Rejected |
| Request every version at the opening | 470,000 requests, and no help for a server without versions |
| Store the source | It may exceed the cluster |
| Send the table of digests with each launch | 7.5 MB for 470,000 chunks, again after each launch that adds one, and the driver must still compare concurrent first reads. Used only for launches with effects |
| **Tasks report digests, and the driver compares them** | Chosen |

The digests of recomputed results did not fit: they are a stored version on the tiles of one launch, while any launch adds pins, for any selection. The report
is instead a channel of task outputs, which already survive splitting, stealing and resumption.

## Decisions

- **Compare at completion, in program order.** A squashed or failed launch then pins nothing, and a repaired source can be read. The price is that a long launch
  runs to its end before it fails. A failing task reports its digests too, so a change takes precedence over the error that it causes.
- **Digest values, not bytes,** and only within the opened shape. A store may encode on demand, and an append rewrites the last chunk.
- **An engine gets fixed cells.** Digests of the regions as they were read would need no larger reads, but two overlapping selections could be compared only by reading
  the earlier one again. Cells lie within the first tiles, so that one tile's error stays in that tile, and are short in the leading axes, which often span files.
  A time series at one point of an OPeNDAP variable therefore transfers 64 by 64 elements per step. That is the main cost of this design.
- **HTTP has no versions.** Mirrors differ in ETags and times. The size of a file, and the codecs and packing of an array, are still compared at each read.
  This removed the server clocks, the wait for the next second and one request per chunk.
- **The table lives as long as the client process.** A source is held by pickles, so no reference tells when it is dead. 16 bytes per chunk are cheaper than a guess.
- **A reference that is published or durable carries its table.** Writing it with every commit would be quadratic, so after the driver's death the next client pins again.
- **A dataset on a server without `chunks=` is never listed at its opening.** Listing hundreds of variables could take hours, and a limit is what was removed.
  A small dataset in a bucket thereby loses the check between its opening and its first `.chunk()`.

## What failed

- h5netcdf kept its file open in each executor, and could have combined cached parts of one version with newer ones. It now opens the file again unless the ETag or
  time is the one that it saw last.
- The cache of decoded chunks would have answered without a report. Pinned reads bypass it.
- The array of the netcdf4 engine has slots, so its pins belong to its file manager.

## Figures

A Python HTTP server on loopback and two nodes of one executor, on a loaded machine; the range of three alternating runs.

| | Release 0.4 | Pinned |
| --- | --- | --- |
| Open 470,000 chunks | 1.25 to 1.36 s, 135 requests | 0.02 to 0.03 s, 5 requests |
| Open 512 chunks | 1.7 to 2.1 s, 519 requests | 0.01 to 0.02 s, 5 requests |
| Sum of 512 chunks of 256 KiB | 3.0 to 3.4 s, 1,572 requests | 1.6 to 1.9 s, 530 requests |
| The same sum from a local directory | 0.27 to 0.37 s | 0.21 to 0.28 s |

In one run, comparing 470,000 digests from 4,700 tasks (12 MB of reports) took the driver 0.2 s. Pinning an engine's values ran at 6.2 GB/s in cells of 65,536
elements, and at 1.6 GB/s in cells of 4,096.

## Tests that changed with the contract

| Tests | Change |
| --- | --- |
| `test_chunk_that_is_removed_from_a_server_is_detected`, `test_changed_chunk_of_an_unlisted_archive_is_detected`, `test_changed_chunk_of_a_large_archive_is_detected_after_an_opening_without_chunks`, `test_replaced_file_without_a_version_is_detected`, `test_replaced_file_that_only_netcdf_may_request_is_detected`, `test_outage_at_the_opening_does_not_disable_the_version`, `test_large_archive_that_is_chunked_later_sees_only_its_own_updates` | They read once before the change. The first lost two cases that differed only by the limits, and the third now requires the error |
| `test_object_with_a_time_before_the_opening_is_detected_without_a_listing` | Reads first, as `test_changed_object_is_detected_without_a_listing` |
| `test_change_on_a_late_http_server_raises_through_obstore` | Has no clock, as `test_change_on_a_server_is_detected_through_obstore` |
| `test_chunk_that_is_unavailable_at_the_opening_is_not_absent` | Opening requests no chunk, so the outage is at the first read |
| `test_older_store_that_is_moved_in_on_a_server_is_detected_and_an_append_is_allowed` | The error names the chunk |
| `test_replaced_zip_archive_is_detected` | Accepts the old values, from the cache of a process |
| `test_failed_request_for_a_zip_archive_is_no_removal`, `test_first_chunk_name_takes_no_memory_per_chunk`, `test_opening_outlasts_its_second_on_a_coarse_file_clock` | Deleted with the request, the probes and the wait that they tested |
