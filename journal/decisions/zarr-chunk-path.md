# Reading and writing Zarr chunks

**Problem.** The main job reads an archive and writes thousands of small tiles. Through zarr-python, the cost per chunk
exceeds the cost of the bytes: every chunk is several coroutines and thread hand-offs.

All figures are from a 32-core virtual machine with ext4 that other work kept at a load average of 45 to 65. They
show ratios; absolute times on an idle machine are lower.

## Reading

One process, 2,000 Zstandard chunks of 4 KB, three alternating runs:

| Path | Time | Per chunk |
| --- | --- | --- |
| zarr-python 3.1.6 | 3,277 to 3,555 ms | 1.7 ms |
| numcodecs on the chunk files, with a `stat` per file for the fingerprint | 81 to 155 ms | 0.04 to 0.08 ms |

The direct path covers the `bytes`, Blosc, Zstandard, gzip and CRC-32C codecs, shards with a trailing index, and Zarr 2
without filters. Anything else still uses our file access, and hands the bytes of one file to zarr-python in a
`MemoryStore`. That keeps one implementation of fingerprints, error messages and the fencing of late writes. Executors
on the direct path do not import zarr (0.3 s); numcodecs takes 0.03 s.

Uncompressed chunks of 4 MB, one core, CPU time, 12 runs: `read` and a copy gave 2.7 to 4.8 GB/s (median 3.6), and
`preadv` straight into the output block 4.3 to 6.4 GB/s (median 5.3). That is one copy out of the page cache, the floor.

Blosc and Zstandard decode straight into the block. numcodecs accepts an output buffer that is larger than the frame
without an error, so a short chunk would leave stale bytes in the array; we first compare the length in the header.

## Codec

One core, 400 KB of float32 noise around 280 with a quarter NaN:

| Codec | Size | Encode | Decode |
| --- | --- | --- | --- |
| Zstandard level 0 (zarr-python's default) | 0.53 | 0.13 GB/s | 1.2 GB/s |
| Blosc LZ4 without shuffle | 0.75 | 5.5 GB/s | 8.1 GB/s |
| Blosc LZ4 level 5 with shuffle | 0.48 | 2.0 GB/s | 5.5 GB/s |
| CRC-32C | | 22 GB/s | |

Blosc with shuffle is the smallest, and 15 times faster to encode than the default. It has no checksum, so we add one.

## Writing

249 MB in 2,304 tiles, 8 executors, through `fsync` and publication, four alternating runs:

| Layout | Size | Write | Read back and store |
| --- | --- | --- | --- |
| zarr-python in one process, no `fsync` | | 6,777 to 7,547 ms | |
| One file per chunk, Blosc | 166 MB | 966 to 1,554 ms | 139 to 227 ms |
| One shard per task, Blosc (chosen) | 162 MB | 191 to 320 ms | 83 to 291 ms |
| One shard per task, uncompressed | 238 MB | 168 to 223 ms | 90 to 167 ms |
| One shard per task, Zstandard | 159 MB | 239 to 272 ms | 84 to 147 ms |
| One `write` and `fsync` of the raw array, one process | 238 MB | 271 to 1,129 ms | |

Shards are the gain: 3 to 7 times. With them the write is as fast as a plain write of the same array to this disk.
Wrong guess: we expected the codec to matter as much. On this data (noise around 0) the three are within the spread
of the runs. Blosc stays for data like that of the previous table, and because a shared file system is slower than this disk.

`syncfs` in place of `fsync` gave nothing on 200 files of 400 KB (218 ms, against 238 ms for `fsync` after each file
and 224 ms for all of them at the end), and it would also wait for every other writer on the file system. A task
writes all its files, then syncs them.

Arrays with fewer than 128 chunks are not sharded: the saving is small, and other tools can then update single chunks.

## Distance to the roofline of a rechunk

187 MB in Zstandard chunks of 15 time steps, rechunked to 48 whole series and written by plain `to_zarr`, on 4 executors of
a busy machine: 1.3 to 1.5 s, with 3.5 to 4.1 s of CPU in the executors. In a sampled profile, encoding was 400 of about
580 samples and decoding 59, so the codec is about 80%. The shuffle and the files are the rest. Each chunk is read once.
Commit 7cd7d75 takes the same time. Only another codec would help, and plain `to_zarr` must keep xarray's default;
`ds.reorder.to_zarr` writes Blosc.
