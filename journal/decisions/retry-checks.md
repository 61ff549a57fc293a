# What a retry may keep

## Problem

A retry adopted every tile whose input key was unchanged. Keys miss whatever no detector sees, and each miss mixed old and new values
without an error. Keys also covered too much: after a corrupt file was replaced and the archive opened again, or an item of `ro.map`
was repaired, nothing was reused.

## The check

A retry runs some kept tiles again. One different result is a fault of the kind `STALE_RESULT`, on which the driver dispatches the launch
again with `can_reuse=False`, and every node discards its results of that signature.

| Which tiles | Result |
| --- | --- |
| One per executor that would be idle, and one in an unfinished block that adopts at least 8 | **Wrong.** When tile 4 of 24 fails, every block is unfinished and short, so nothing was checked. An edit of a package that affected every tile gave 10 old values beside 14 new ones. The audit found it by reading |
| One per executor, and the same rule for further blocks | Chosen. That case now runs again in full. It adds at most one tile's time to a retry |

I first meant to compare bytes where a subtask's output is copied into its block. A subtask can span checked and unchecked tiles, so that
would have changed how subtasks are planned. Hashing the checked tiles before and after needs no change there.

The results of `ro.map` are compared as sent bytes and not through the launch's digest. A pickle of equal values can differ, which in a
digest would turn a replay into a `NodeLostError`; here it costs only a full retry.

## Keys

| Route | Why nothing was reused | Change | Reused now |
| --- | --- | --- | --- |
| A replaced file | The key covered the pickled source, which holds the time of its opening | A source identifies a region by the inode, size and ctime of its files, if they are older than the opening | At least 9 of 18 in the test, where 2 files change and 3 tiles are checked |
| `ro.map` | Results are kept under an output, and it had none. Items are bytes of one array, so a repaired item of another length moved all later ones | One flag per item as output. Keys use coordinates relative to the tile, and the index travels in the item | At least 12 of 24 in the test |
| A writer and a join | No output either | An output without elements, which the resumption of launches then covers | The blocks that had finished on nodes that keep their shards |
| A detached client | Results were discarded when the view had no driver | They stay until another driver attaches. Serials are unique per client | All finished tiles |

Sources in object stores and from other libraries still count as changed in full when they are opened again.

## The time of a retry

`fault_cost`, 16 nodes on a quiet machine of 8 cores, 640 tiles of 0.25 s. The ratios to an undisturbed run by the same route, in three
runs each. R2 allows 1.25 and 1.5.

| Route | The last tile fails | Five tiles fail, one by one |
| --- | --- | --- |
| An assignment and `ro.map_blocks` | 1.05 | 1.28, 1.29, 1.45 |
| `xr.apply_ufunc` | | 1.29, 1.33, 1.37 |
| A replaced file | 1.05 | 1.26, 1.28, 1.29 |
| `ro.map` | 1.06 | 1.30, 1.30, 1.34 |
| Passes | 1.08 | 1.30, 1.31, 1.32 |
| `xr.map_blocks` | 1.05 | 1.36, 1.44, 1.47 |

Release 0.2 took 1.15 to 1.19 for five tiles. Five checks of one tile each add 1.25 s, or 0.12, which is the whole difference by
arithmetic; I did not run without them. A smaller sample would buy that back with a greater risk of mixed values, so it stays.

With the packages in a directory that is not named `site-packages`, `xr.map_blocks` reused nothing and took 2.0 and 4.2: the data
files that Dask reads on import counted as the user's. On a loaded host, one run of `ro.map` with five tiles took 1.54.
