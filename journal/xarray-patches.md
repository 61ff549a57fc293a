# Patching xarray safely

**Problem.** The entry point imported private names of xarray. xarray loads it in every program that uses chunked arrays,
so one renamed function broke even Dask-backed xarray for anyone who had this package installed. A failed `connect` left
some patches behind, and the version bound that guarded against both excluded every future release.

## Options

| Option | Why not, or why |
| --- | --- |
| Keep an upper bound | It expires, and blocks users' upgrades even when nothing has changed |
| Catch errors at each call | A changed meaning of a positional parameter raises nothing |
| Compare hashes of xarray's source | Any edit of a comment would disable a feature |
| Check names and signatures per feature, then install all or none (chosen) | Misses a changed body under the same signature. Tests against NumPy-backed xarray cover that for known releases |

A feature that only adds speed is skipped with one warning. Without the patches of the writers, a failed write could
destroy its target, so those functions are refused instead.

The check found its first mismatch in our own code: a replacement named its parameter `data` where xarray has `obj`.

## Other libraries

Importing `dask.array` and flox in order to patch them took `connect` from 1.2 to 3.2 s of CPU on a loaded host, in
programs that use neither. Their features now wait for a post-import hook. The hook runs before Python has bound
`dask.array` to `dask`, which the first version missed because its test imported a top-level module.

## Patches for speed alone

| Patch | Gain by itself |
| --- | --- |
| Read one-chunk coordinates of a local Zarr store directly | Those reads take 1.9 ms instead of 18.9, of an `open_zarr` of 58 ms (medians of 30, load average 40) |
| Wrap a reduction's result without the protocol check | On Python 3.11 the check evaluates `.imag`, which built an array of zeros: 0.8 ms of 9 per reduction under the profiler |
