# Review of pinned sources

A model that did not write [the mechanism](../decisions/pinned-sources.md) tested it on real clusters, with servers on loopback: werkzeug for HTTP, and
pydap for OPeNDAP with constraints.

## Bugs found and fixed

| Trigger | Result | Fix |
| --- | --- | --- |
| One task reports over 64 KiB of digests, as in a reduction of 100 MB over OPeNDAP | Every node that ran such a task exited: the filter of repeated warnings hashed a writable memoryview | Only text is filtered |
| A NetCDF file on HTTP, or an OPeNDAP dataset, is packed again before a chunk's first read | 16 from a variable that always held 8: new integers with the old `scale_factor` | Each read compares the decoding attributes with the opening's |
| A NetCDF file on HTTP is rewritten with an equal size | One array mixed two files, which release 0.4 detected | See below |
| A Zarr array on HTTP is replaced by one with other codecs or chunks | `CorruptSourceError` for an intact store | The metadata is compared first |

### When another ETag is a change

| Option | Result |
| --- | --- |
| Always, as in release 0.4 | A mirror raises. Rejected |
| Read all pinned chunks again under the new ETag | Exact, but the driver would have to start launches of its own. Not built |
| **If `Last-Modified` is also later than the opening** | Chosen. It is the rule of local files, and needs no further request |

Pins remain the guarantee. A file that is moved in with an older time, or a server without ETags, can still give chunks of two versions, each with the right packing.

## Cost against release 0.4

A variable of 600 x 256 x 512 `float32` in tiles of 100 steps, on one node with two executors of a loaded machine. Ranges are of three alternating runs; other figures of one run.

| Program | Release 0.4 | Cells of 4,096 and 65,536 | Cells of 256 and 4,096 |
| --- | --- | --- | --- |
| OPeNDAP, series at a point | 3 kB, 0.14 s | 9.8 MB, 0.24 s | 0.6 MB, 0.17 to 0.29 s |
| OPeNDAP, series of 10 x 10 | 0.24 MB, 0.15 s | 39 MB, 0.43 s | 2.5 MB, 0.21 to 0.29 s |
| OPeNDAP, maximum of 105 MB | 0.8 to 1.1 s | 0.9 s | 1.2 to 1.6 s |
| Engine on a memory map, series at a point | 13 to 17 ms | 97 ms | 23 to 33 ms |
| The same, series of 10 x 10 | 12 to 21 ms | 161 ms | 49 to 59 ms |
| The same, maximum of 105 MB | 0.06 to 0.30 s (four runs) | 0.10 s | 0.10 to 0.18 s |

A reduction with four million cells took 20 s on three executors, without a recovery.

Not fixed: a series at a point still transfers 256 elements per step. One step of a Blosc chunk of 20 steps on HTTP transfers 9.3 MB in place of 0.46 MB, as with
zarr-python, and a loop over 40 steps took 2.8 s in place of 1.7 s. Pins of parts of a chunk would need several range requests, which without a version can combine two
encodings. The index and the chunks of a shard on HTTP had that risk, which was [fixed later](review-of-the-reviews.md). Other reads of Zarr on HTTP were as fast as before or faster.

## Tried without a find

- 26 operations, also deferred, each followed by a change: none gave other values, and each had pinned its chunks.
- With half the capacity: multi-pass, forwarded, recomputed and fused launches. Stolen tasks, a retry after a change, and three threads during changes.
- `to_zarr`, a region write and `to_netcdf` from a changed source write nothing. Writing back to a custom store keeps the live arrays.
- Scalars, empty arrays, NaN payloads, strings, times, structured and big-endian dtypes. Objects are loaded at the opening, and so is a variable of the pydap engine, as in 0.4.
- Random selections over OPeNDAP. A dataset without `chunks=` that gets new packing, codecs, chunks or a shorter shape before its first `.chunk()` gives no wrong value.
- A wrong guess: that `copy()` of a variable of the netcdf4 engine loses its pins. xarray's copies share the backend, so a fix for it was removed again.
- A later client cannot read a reference to a user's engine, and says so. An outage of a remote archive raises, and pins no fill value.

## Verdicts on the changed tests

| Tests | Verdict |
| --- | --- |
| The seven that read once before the change, and `test_changed_object_is_detected_without_a_listing` | They state the contract, and each still requires the error. `test_remote_netcdf.py` now covers a change before the first read |
| `test_chunk_that_is_removed_from_a_server_is_detected` | The two deleted cases differed only by limits that no longer exist |
| `test_change_on_a_server_is_detected_through_obstore` | As strict, and now on a cluster |
| `test_chunk_that_is_unavailable_at_its_first_read_is_not_absent` | As strict: an outage raises and pins nothing |
| `test_older_store_that_is_moved_in_on_a_server_is_detected_and_an_append_is_allowed` | As strict |
| `test_replaced_zip_archive_is_detected` | The old values are correct. It had accepted any `OSError`; the chunk's name is required again |
| The three deleted tests | Their code is gone |
