# Review of blocks that do not wait, read-only clients and the notebook features

## The body of a block waited for nearly all of its launches

The main job's steps are several launches each, and one result of a realistic size fills the window. The body therefore returned when its last launch was admitted.
Only selections skipped the bounds of bytes and tasks, and they joined one batch, which is dispatched whole: twelve selections of 0.8 MB ran as 9.6 MB
in a window of 1 MB.

Now every launch in or beside such a block may wait at its dispatch, as those of a replay do, and the bounds apply to each batch by itself, so chains still fuse.
Planning reads the free storage, from which queued results are subtracted. With a queue up to the capacity, a late launch could be planned as if its result
did not fit. The queue therefore ends at half of the free storage, as predictions do.

Seconds until the cell returns, in a Jupyter kernel. 442 MB, four nodes of 500 MB on four cores of a shared machine, one run each:

| Step in a block | Before | After |
| --- | --- | --- |
| Rechunk | 0.06 | 0.05 |
| Climatology | 0.34 | 0.03 |
| Stencil | 0.56 | 0.03 |
| Four filters | 1.39 | 0.03 |

The four steps and a mean in one block, against `wait=True`. In each row both had the same result bits and the same `window_peak_bytes`:

| `memory_limit`, `disk_limit` | Block returns | Job | Job with `wait=True` |
| --- | --- | --- | --- |
| 500 MB, default | 0.02 | 1.51 | 1.56 |
| 200 MB, default | 0.02 | 2.91 | 2.67 |
| 500 MB, 1 GB | 1.02 | 1.38 | 1.58 |
| 300 MB, 300 MB | 1.66 | 1.69 | 1.72 |
| 200 MB, 2 MB | 2.69 | 2.72 | 2.68 |
| The same with scratch | 3.52 | 3.67 | 3.77 |

So a job near or beyond the cluster's storage still keeps the prompt, and so does a file write. The queue counts each result, although a loop frees the previous one.

## Other faults found

The first three have one cause: the program's waits used to be the only time at which launches ran for long, so other threads relied on them.

| Fault | Fix |
| --- | --- |
| Only a wait checked the batch jobs. An unattended block was rolled back after `recovery_timeout` although a replacement job was queued | A thread checks them while a block is pending |
| A due automatic checkpoint waited for the block with the lock held, so every read beside it waited | It is written from the client, unless the wall time is near |
| A thread in `result()` held the lock, which stopped the reads, and `result(timeout)` waited for the lock without a timeout | Other threads poll |
| The dashboard showed 0% throughout a queued loop, and only the message of a traceback with a long message | It counts the line's finished launches, and truncates each line |
| In a read-only client, `isel(time=slice(-30, None, -1))` of 24 steps returned all 24, and other empty reversed slices raised `IndexError` | Empty slices are normalized. The fault is in xarray's lazy indexing, and `open_dataset` without `chunks` has it too |
| The same code of xarray raised `IndexError` for one element of a transposed variable | The published array is transposed instead |

## What held

| Trial | Result |
| --- | --- |
| Random programs with up to three blocks, failing launches, writes through views and selections, against NumPy, under five settings. Then longer blocks in small windows with two node losses | 1,017 and 264 programs. No stale or squashed value, and no lost error |
| A block with results in scratch or not stored, ended by an error, `cancel()` or a loss. Close, exit, Ctrl-C, nested blocks and a kernel restart with a pending block | Right values and errors. An exit with an unraised error has status 1 |
| A reader on three TLS hosts: 15 dtypes, 10 kinds of views, cftime, stacked Datasets and DataTrees | 597 array reads equal NumPy's |
| Two readers beside in-place updates, rollbacks and republishing | 92 whole values, 8 `DiscardedArrayError`s, no mixed value |
| Slurm with jobs of one minute: a block of 66 s and a reader, while both jobs were replaced | Right values. The slowest of 243 reads of 32 MB took 0.84 s |
| The main job in a kernel with the dashboard in Chromium, 24 filters in a block and a loss | Verified against NumPy. Hostile names and messages stayed text |
| The main job of 1 GB on two TLS hosts of two cores, seven alternating rounds | 4.96 s (4.62 to 5.53), and 4.91 s (4.76 to 5.14) with a process that polls the dashboard. At most 1.05 s behind |

A reader costs the writer its nodes' CPU time. On three TLS hosts of one core, 25 launches over 266 MB took 1.06 to 1.23 s alone, 1.16 to 1.24 s with a read of one 4 MB map
every 0.6 s, and 1.32 to 1.51 s with continuous reads (three rounds). Under that load a read took 80 to 130 ms.
