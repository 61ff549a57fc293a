# Review of rasters, masked operands and NetCDF finalizers

The reviewer did not write these mechanisms. The verdicts are model-labelled. The machine was loaded, and all servers were local.

## Constant series

The percentage of 2,000 random `float64` constants for which `(x - m) / x.std(0)` is infinite, with 60 elements per series:

| `m` | NumPy | Dask | `reorder` | Prototype A | Prototype B |
| --- | --- | --- | --- | --- | --- |
| `x.mean(0)` | 0 | 0 | 0 | 0 | 0 |
| `x.sum(0) / n` | 0 | 0 | 88 | 0 | 0 |
| `x.sum(0) / count`, with an array of counts | 0 | 0 | 88 | 88 | 0 |
| `x.sum(0) * (1 / n)` | 0.1 | 1.1 | 88 | 88 | 0.1 |
| `(x * w).sum(0) / w.sum()` | 10 | 19 | 86 | 86 | 10 |

- **A: a sum remembers its operand, and its division by the length is launched as the mean.** It passes the test and fixes no other form. A sum is
  stored, never an expression, so it reads the operand twice (29 ms instead of 17 ms for 115 MB) and keeps it alive. `s / n` then differs from
  `s.compute() / n` for 88% of the constants. Restricted to one batch, it would make the value depend on when the batch is sent. That was not built.
- **B: the `std` of a constant series is the residue of its sum, as in NumPy.** Only 12% of the standardized values stay NaN, and `std == 0` finds only
  those series. The manual of 0.4 promises NaN for all. NumPy's 1 or -1 looks like data, so users would lose.
- **Verdict:** No sound fix was found, and the case is not exotic: sea ice is constant, and programs do compute means from sums. The test stays an
  expected failure.

## Findings

| Trial | Result |
| --- | --- |
| 51 operations with netCDF4 arrays that have no masked element, masked NaN or a masked fill value | None is wrong. xarray's ufuncs and `clip` had begun to gather: fixed. Its division by an unmasked 0 gave infinity instead of NaN: fixed if the operand has masked elements |
| `array - masked` for a mask over NaN | Distributed in 0.4, but gathered or refused now. Open: a right `mean()` of that result needs a distributed mask, which was not attempted |
| `ds[indexer] = value` in 8 forms, at 40%, 60% and 75% of the capacity | Equal to xarray wherever 0.4 was |
| `polyfit` with 7 values of `rcond`, `float32`, `float64` and complex series, with and without `full` | Equal to xarray |
| Unclosed NetCDF files with a short switch interval, or in a worker thread | The driver thread closed 6% of them, and descriptors leaked without bound: both fixed |
| 450 unclosed NetCDF files in a loop of slow `map_blocks` | Right, and none was closed by a background thread |
| 403 for one mask file; credentials that expire between a raster and its mask | Cells were unmasked: fixed |
| A rewrite of an HTTP raster with equal size | Versions were mixed: fixed |
| A read of a masked VRT in the client while two threads open remote rasters | Segmentation fault, which 0.4 did not have: fixed. The sources of another thread's VRT remain exposed |
| Reads of a small masked VRT in the client, from three threads | 170 in 10 s, against 340 in 0.4, because each read drops GDAL's cache. Not changed |
| A remote nested VRT that is named `.tif` | Cells are unmasked. Open: a fix would list GDAL's datasets after the read of every VRT, which exposes all of them to other threads |
| 100 interrupts of h5netcdf reads | 9 were discarded with chunks, 18 without, and 15 in plain xarray. No hang. Not changed |
| A write to S3, two interrupts and a node loss | The arrays and the store are intact. The replay leaves a staged object until the next write |

## Changed tests

| Test | Verdict |
| --- | --- |
| `test_late_error_of_an_assignment_without_capacity_changes_no_variable` | As strict: the damage comes later, and no variable may change |
| `test_assignment_to_a_dataset_needs_room_for_one_variable` | Accepted. The refused step needs 19 MB of new values beside 19 MB of old ones in 30 MB. The program is ordinary, but its size is not, and no atomic assignment fits. Nothing is lost, and the test runs the way out |
| `test_comparison_cannot_drop_a_mask_over_nan` | Stricter: NumPy's result instead of a refusal |
| The three tests of a replaced source of a VRT | Accepted, as the contract of a pinned source. It is narrower than 0.4 for up to 64 sources, and the changelog says so |
| `test_failed_sidecar_request_of_a_vrt_unmasks_no_value` | Stricter: real sources instead of patched limits |
| `test_mask_comparison_opens_no_streaming_handle` | Accepted: it requires what prevents the deadlock, and that the verification ran |
| `test_time_of_a_slowly_generated_raster_is_no_version` | Rightly deleted. A time without an ETag cannot raise |
| `test_files_that_the_driver_thread_skips_are_closed` | Changed by this review: its loop has a launch, which now closes the files, and it also runs in a worker thread. The limit is the same |

## Second review

By someone who did not write the fixes above.

| Trial | Result |
| --- | --- |
| 232 operations of xarray with masked operands, against plain xarray | A division by 0 gave infinity if no element was masked, and 0 for integers, instead of NaN: fixed. A comparison with an operand without masked elements is Boolean, not `float64`. `where`, `fillna` and in-place operators refuse masked elements, as in 0.4 |
| 800 unclosed NetCDF files, written from the main thread and a worker with a switch interval of 10 µs, then read by forked processes | All are intact. 88 descriptors at the peak, and 20 after one collection, against 19 before. A fork of runahead freezes the inherited objects |
| The rule for 400 and 403 | Read, and not run again. No gap was found beyond its stated limit |
| The nested VRT that is named `.tif` | Open. After a read, GDAL's XML of the outer VRT has `SourceProperties` only for the opened sources, which could be examined without a global listing. For 26,000 sources that XML takes 0.5 s beside a read of 0.35 s, and it omits the sources of a local nested VRT |
