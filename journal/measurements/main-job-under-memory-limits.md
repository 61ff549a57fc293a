# The main job under memory limits, on an idle machine

`benchmarks.beyond_memory --rounds 1 --warmups 0` at 692460f2, three times, on 32 EPYC cores. The four settings ran side by side on separate
cores, and in each the systems alternated. Every finished run was verified, and `reorder` always decoded the archive 1.00 times.

| Memory and cores | Arrays, s | xarray, s | Dask, s |
| --- | --- | --- | --- |
| 5 on 8 | 20.7, 17.3, 16.5 | 17.3, 15.7, 13.9 | `tasks-compressed` 21.2, 17.1, 16.4; `p2p` exceeded its spill limit, 16.8, 16.0 |
| 3 on 8 | 21.4, 18.2, 18.2 | 19.5, 17.1, 16.0 | None of six finished: four exceeded the spill limit, and two 40 s |
| 0.5 with scratch, on 4 | 60.8, 54.2, 48.7 | 55.6, 48.8, 45.6 | `p2p-compressed` 52.1, 62.2, 53.8 |
| 0.25 with scratch, on 4 | 70.8, 68.9, 58.2 | 47.4, 48.6, 45.7 | Over 90, three times |

The limits on reads are met. The speed targets are missed wherever Dask finishes: 1.0x and 1.1x at memory 5, against 1.5x, and 1.0x and 1.1x at
0.5, against 2x. The 1.6x that [a loaded machine](scratch.md) showed does not hold. With scratch we use less CPU time than Dask (38 against 46
CPU-s/GB), but keep only 56 to 72% of the cores busy. Dask had one thread per worker, and its other variants were not run here.

With `--cores 32 --memory 3`, at 9805e6a6, neither version nor Dask's `p2p-compressed` finished in 25 s, three times, and 7 cores were busy on average.
That limit leaves 390 MB per core for tiles of 64 MB.

## At 174ba564

The same method, with `--timeout 35` on 8 cores and 85 on 4. Scratch and Dask's spill directory were in `/dev/shm`. Every finished run was verified,
and `reorder` always decoded the archive 1.00 times. The runs are in their order. During the first series, the machine waited 20 s for the
physical host's CPUs, and during each other series 0.5 s.

| Memory and cores | System | Seconds | CPU-s/GB | Read and written, as multiples of the data (medians) |
| --- | --- | --- | --- | --- |
| 5 on 8 | Arrays | 16.39, 13.66, 12.64 | 26.8, 22.8, 20.7 | 0.39, 0.58 |
| | xarray | 11.13, 11.21, 11.51 | 18.4, 18.1, 19.0 | 0.38, 0.56 |
| | Dask `p2p` | 12.58, 11.61, 14.50 | 21.7, 19.5, 22.2 | 0.37, 1.06 |
| | Dask `tasks-compressed` | 18.77, 16.80, `MaxSpillExceeded` after 15 | 30.4, 28.1 | 0.39, 0.54 |
| 3 on 8 | Arrays | 15.37, 13.00, 14.27 | 25.2, 20.4, 23.7 | 0.39, 0.68 |
| | xarray | 13.24, 13.11, 12.78 | 20.7, 20.5, 20.8 | 0.38, 0.68 |
| | Dask `tasks-compressed` | `MaxSpillExceeded` after 12, 9 and 6 | | |
| 0.5 with scratch, on 4 | Arrays | 37.01, 33.41, 32.22 | 29.4, 25.4, 25.5 | 5.10, 2.66 |
| | xarray | 30.51, 27.35, 27.36 | 22.3, 20.4, 20.7 | 4.58, 1.97 |
| | Dask `p2p-compressed` | 56.48, 53.64, 53.06 | 46.8, 43.4, 45.0 | 11.61, 16.79 |
| 0.25 with scratch, on 4 | Arrays | 58.28, 49.84, 49.37 | 30.1, 25.6, 26.2 | 5.12, 2.67 |
| | xarray | 33.20, 33.53, 34.99 | 17.9, 18.2, 18.8 | 4.62, 1.98 |
| 3 on 32, alone, before the first series | Arrays | 12.40 | 40.4 | 0.41, 0.69 |
| | xarray | 8.71 | 25.1 | 0.40, 0.66 |

The speed targets are still missed wherever Dask finishes. By the medians, arrays and xarray reach 0.92x and 1.12x at memory 5, against 1.5x, and 1.61x
and 1.96x at 0.5, against 2x. Dask's `p2p` at memory 5 also took less time than at 692460f2 (12.6 s against 16.0 and 16.8), so the difference
between the two tables is not a measure of our gain. Dask ran only the listed variants, with one thread per worker, and did not run at memory 0.25 or on 32 cores.

At 6f1c6c01, before a change lowered the number of concurrent stencils, `--cores 32 --memory 3` took 11.0 s with arrays and 9.4 s with xarray.
