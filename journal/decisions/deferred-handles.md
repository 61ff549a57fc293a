# A block that does not wait, and the reads that bypass it

**Problem.** A notebook could not work beside a long computation. Leaving `deferred()` waited. With `mode="deferred"` the cell returned, but the next read
waited for every launch, and nothing said whether the launches had finished.

## Which reads bypass

| Option | Result |
| --- | --- |
| Every read of a retired array, in any mode | A program of release 0.4 may use any read as its sync point, inside a `try`. Its error would move to another line |
| A read whose versions have all retired | Wrong. `x[...] = 5` behind a failing launch has no task and no new version, so the read would show a write that is then squashed |
| **While a `wait=False` block is pending, a read takes the position of the last write of its registers** | Chosen |

Only the position differs from an ordinary read. The request queue therefore applies the same rules: an irreproducible writer commits first, the position counts as observed,
and a replay delays the read. No separate pin is needed, because the reader holds the launch lock and the registers. A second reader beside the queue, like that of
the automatic checkpoints, would have seen only committed arrays.

One element and a selection by index arrays are copies, and so launches behind the block. Their register records the same selection as an expression over the
source register, which is valid while neither has been written. Gathering at the line of the selection instead would have made an array that no commit covers.
Such a launch first waited at admission: with one launch above the window's bytes, `float(x[0, 0, 0])` took 5.0 s, the rest of that launch, and `x[0]` 39 ms. It now
passes the bounds of bytes and tasks there. Dispatch still applies them, and admission still bounds launches, uploads and storage.

## Errors

A request says whether a failure affects it. One that is not affected stays in the queue, and its wait leaves the failure pending. Otherwise a plot would raise or not,
depending on when the block failed, and the handle of one block would raise the error of the next. `result()` raises an error again that another call has already raised,
as a future does, because returning `None` would say that the block has succeeded. There is still one rollback and one fault.

An interrupt at each call and return in the driver found one bug: an interrupted exit left the block marked as open, so its handle missed the rollback.

## Measurements

Four nodes of one executor on four cores of a shared machine, and 64 maps of 721 x 1440 `float32`. The block spins on every executor for 12 s, for which an
ordinary read waits. Median (maximum) of nine reads, in ms:

| Read | Idle cluster | Beside the block |
| --- | --- | --- |
| One map | 9.6 (31) | 6.5 (12) |
| One time series | 1.5 (2.2) | 1.4 (5.6) |
| One element | 3.1 (5.5) | 0.6 (0.9) |
| Two maps by a list | 12 (24) | 17 (43) |
| Every tenth row and column of a map | 2.6 (4.0) | 8.3 (16) |

The block returned in 5 ms.

## What still waits

Whatever needs a task: `(x[0] + 1).compute()` took the whole 12 s, and a selection of an opened file waits likewise. Tasks are admitted in program order, so these
need either a second program order or evaluation in the client. The body of a block waits once its results take half of the free storage. It first waited at a full window:
see [the review](../measurements/review-of-handles-and-read-only-clients.md).
