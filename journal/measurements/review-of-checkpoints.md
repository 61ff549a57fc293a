# Review of checkpoints, and of the durable snapshot beside files

## Checkpoints

| Finding | Fix |
| --- | --- |
| An incremental checkpoint reused a damaged page although it had the values, and reported success. After a prune no intact copy remained | It reads each reused frame, and writes the box again if one differs from its checksum |
| An unchanged restored array was carried over with its objects missing | Its objects are listed, and a missing one raises |
| An array that was restored from another URL was carried over into an incomplete copy of that store | Only the same URL is carried over. The other case repairs the copy |
| A prune deleted the last complete checkpoint if the latest had lost an object | It lists the objects of the latest first, and refuses |
| A task that died between `mkdir` and its `fsync` left the directory unsynced, because the repeated task found it. A checkpoint without objects did not sync the parent of the store | The client syncs the ancestors before the manifest |

After a change of 1% of 0.93 GiB, reading the reused frames raises the cost from 1.1-1.2 to 1.4 CPU-seconds. A full checkpoint takes 3.1. The
time stayed at 0.7 to 0.8 s, on a loaded machine whose page cache had the objects. A cold or remote store reads the unchanged bytes once.

A carried array is not read, because a resumed cluster would then read everything before each checkpoint, also just before its wall time, and
has no values to repair it with. So damage inside its objects remains until `verify` or a read finds it.

| Tried | Result |
| --- | --- |
| MinIO: two writing clusters and a prune every 0.7 s, all killed at a random time, four times | Before and after the fixes, 125 and 82 acknowledged checkpoints had distinct numbers, and each listed one was intact |
| A later client reads and checkpoints a published S3 restore | Works with `AWS_*` variables that the program sets. Variables that only the client's shell has do not reach the nodes, as with Zarr |
| Four real NetCDF files, and 16 kinds of xarray objects | Identical. For the files, also the encodings, and the outputs of `to_netcdf` and `to_zarr` |
| Relative paths with `chdir`, a killed kernel with a prune, scratch arrays, deferred mode, four kinds of task error, Python 3.15 | No fault |
| A loop of restore, change, checkpoint and prune in one client | The values are right, but each restore holds its checkpoint until `close()` or `--release`, so the prune frees nothing |

NFS and Lustre were not run. Each `link` and `rename` stays in one directory. A stale listing makes a conditional write fail and repeat, but can hide
a hold, so NFS needs its default revalidation at `opendir`. The status 409 of concurrent conditional writes to S3 is retried.

## The durable snapshot

After a durable sync, with a live `opened - 273.15`, six ordinary programs raised `ClusterMemoryError` if that result did not fit, and three of them
stored it if it did. They drop a temporary, rebind a state or a result, publish, unpublish or close. Release 0.4 ran all of them. Now a result without
a stored operand counts only if a constant was lost, or if it overwrites the durable array itself. So `x = opened * 2` needs its file, as `x = opened` does.

`opened - climatology` still counts. Exempting a result whose stored operands are all live would lose `state` in
`forecast = model(state); state = forecast + opened`.

| Changed test | Verdict |
| --- | --- |
| `test_durable_array_is_not_replaced_by_an_expression_over_a_file` | Stricter: it accepts only the new value, and no error. Its case of a sum that does not fit is now `test_replacement_that_does_not_fit_is_reported_and_keeps_the_snapshot`, which requires the error and the old values |

## Others

`svd`, `svdvals`, `lstsq` and the spectral and nuclear norms of six kinds of 1,200 by 400 matrices agree with NumPy, from files and stored. The error of
the singular values is below 1e-14 of the largest. A matrix of 160 MB on two nodes of 256 MiB works. Weighted means of integers keep xarray's dtypes.
