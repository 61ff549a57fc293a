# NetCDF in tasks

**Problem.** `to_netcdf` gathered every slab into the client, which also compressed it: 378 MB took 3.2 s against Dask's
1.5 s, with 3.5 s of CPU in the client. `open_mfdataset` opened its files one by one in the client. Reads went through
HDF5's zlib filter.

Figures are from a 32-core virtual machine that other work kept at a load average of 40 to 85, so they are CPU times or
ratios. The comparison with Dask is `python -m benchmarks.file_features --feature netcdf`.

## Writing

HDF5 allows one writer, and parallel HDF5 needs MPI.

| Option | Result |
| --- | --- |
| Gather slabs, and overlap receiving with writing (before) | The client's core and link limit the cluster. Compression is serial |
| Tasks take turns under a lock, as in Dask | Not built: still one compressor, and a killed task leaves HDF5's metadata half written |
| Tasks write parts, and the client copies them into the file | Not built for uncompressed data: every byte still crosses the client |
| Tasks write the byte range of a contiguous variable (chosen) | Client CPU for 378 MB: 3.5 s before, 0.15 s after |
| Tasks encode chunks, and the client appends them with `write_direct_chunk` (chosen) | 187 MB at level 4: 0.16 s in the client, 2.2 to 2.5 s in the tasks, of which libdeflate needs 2.1 s |

xarray still creates the file, so all metadata and options are its own. The chunked case reuses the Zarr sink with a shard
layout. Only the compressed bytes cross the client, and that is the remaining limit on a large cluster.

Two traps. HDF5 fills a contiguous variable when it allocates it, which would write the whole file from the client once
more, so such a variable is created without fill. And a paused task may hold a descriptor of the file after publication.
Each task therefore has an entry in a directory while the file is open. The client removes that directory; if it is not
empty, it publishes a copy of the file. Tasks open the file write-only, because an NFS client writes back whole pages that
it has read. That was not tested on NFS.

Wrong guess: that Dask would be a steady yardstick for compression. With NetCDF's default chunks, which cut across the
tiles, it took 62 s for 187 MB where this path took 1.3 s. The benchmark aligns the chunks with the tiles.

## Codec

One core, shuffled float32, MB/s of decoded data:

| Library | Inflate, real data | Inflate, synthetic | Deflate level 4, real data | Size |
| --- | --- | --- | --- | --- |
| zlib | 232 | 433 | 45 | 1.00 |
| ISA-L (its level 3) | 402 | 1,086 | 203 | 1.06 |
| libdeflate (chosen) | 643 | 1,825 | 79 | 0.99 |

ISA-L compresses faster, but a user's `complevel` would no longer give the size that it gives elsewhere.

Reading 187 MB in 48 chunks, CPU seconds: HDF5 with its filters 0.61; raw chunks with libdeflate and a NumPy unshuffle
0.27; inflating alone 0.13. The unshuffle took 0.066 s in NumPy and 0.069 s in numcodecs. Blosc's SIMD code takes 0.015 s,
and is reached by giving the data a Blosc header. Any chunk that this path cannot decode is read again through HDF5.

## Opening many files

365 files, 4 executors. The client spent 15 ms on each file. Tasks now open the files and return the lazy datasets as
pickles, which leaves it 3 to 4 ms; over half of that is xarray's `combine_by_coords`, which Dask pays too.

The first version used `ro.map`. An executor in which a user function has read files is replaced, so each call paid for new
executors. As a built-in stage the opening took 2.6 to 2.9 s, against 4.1 to 4.9 s.
