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
