# The last checks of 0.5

Each ran once, on six cores of a loaded machine. None found a regression.

| Check | Commit | Result |
| --- | --- | --- |
| The 423 scripts that reproduce earlier defects | 4c872a92 | 417 pass, three of them only on Python 3.13 with newer NumPy and Zarr. Two are outdated, see below. Four did not run: they need uv, bindfs, xESMF, or Slurm with a page that has moved |
| Data and documentation examples of releases 0.1 to 0.4 | 4c872a92 | All 149 cases of stored state and all 54 pages pass |
| `make demo` in a fresh clone, and `reorder demo` from a wheel in another directory | 9e74fc4f | Both are verified against NumPy. The wheel has the dashboard's three static files |
| Examples that the tests do not run, from a wheel | c7399f53 | `init`, `coordinator`, `node`, `logs`, `metrics`, `drain`, `down`, `restore` and `checkpoint` on loopback addresses, and the blocks on large results and on scratch in a directory, work as documented |

## The suites of Dask and xarray

Both commits ran in one environment: Python 3.13, NumPy 2.6, Dask 2027.1.0 and xarray 2026.12. It has more applicable tests than that of the
[earlier run](review-of-kernels.md), so those counts are not comparable.

| Suite | 6313048f | bdfcec90 |
| --- | --- | --- |
| `dask.array` | 3,898 of 4,238 | 3,897 of 4,238 |
| xarray's tests with chunks | 2,622 of 2,647 | 2,622 of 2,647 |
| xarray's NumPy tests on chunked copies | 3,103 of 3,120 | 3,103 of 3,120 |

The same tests fail, except for Dask's `test_solve_triangular_errors`. It expects a `ValueError` for unequal chunks, which work here. Its matrix is unseeded, and
has a zero on the diagonal in 65% of the runs. The test then passes by chance, because `LinAlgError` is a `ValueError`.

## Scripts that the new contract outdates

| Script | Why it fails | With the contract's step added |
| --- | --- | --- |
| `failed_durable_sync_deletes_durable_array` | It looks for the old array in the fault. A sync that does not fit on disk now rolls nothing back, and [the previous snapshot stays](../decisions/durable-snapshot.md) | `recover_arrays()` after the restart returns the old values, and it passes |
| `http_change_with_etag_only_is_not_detected` | It changes a chunk on HTTP between the opening and the first read. Such a source is now [pinned at its first read](../decisions/pinned-sources.md), so that change counts as one before the opening. This is weaker than 0.4 was for small arrays, and the changelog has the upgrade step | After one read before the change, the next raises `SourceChangedError`, and it passes |
