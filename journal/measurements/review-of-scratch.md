# Review of scratch

## Bugs

| Bug | Cause | State |
| --- | --- | --- |
| A cluster from `reorder restore` deleted the live arrays of its original | Both have one certificate, and so one prefix | Fixed. Names end with the history id, and a client deletes only those of its own history. Arrays from before a restore are left behind, because the original may still need them |
| After the drop of an input in scratch, a fault's queries reported damaged scratch | Faults checked and pinned only stored versions | Fixed. They raise `DiscardedArrayError`, and `rerun_task` pins the input |
| `rolling(time=5).sum().max("time")` over one map per chunk was refused, also by release 0.4 | 81 blocks of buffered passes each had a partial state of 4 MB | Fixed. If those states exceed the capacity, long tasks read without buffers. The archive is decoded 1.0 times with scratch, and 2.1 without |
| `cumsum("time").mean("time")` in that layout decodes 3.0 times | The states of a whole map exceed a task's limit, so two tasks decode each chunk. Tasks also start inside segments | Open, diagnosed only. The strict xfail covers the second cause |
| `f(archive).mean()` took 13.1 s with scratch and 8.8 s without, in single runs under load | The result is still referenced when its consumer is launched, so it is written. It is decoded once instead of twice | Open, as a cost |

One run on MinIO had raised `ClusterMemoryError` inside a launch. The guess was that producers outrun slow writers. With
0.3 s added to each write to a directory, two nodes of 256 MiB without disks and 830 MB of data, it did not occur.

## Without findings

- An array that is held only by a view, an expression, an assignment, a function's result, a published name or a rollback target.
- A later client with another scratch or none, user files in the directory, and a checkpoint of an array in scratch.
- Commits after a durable sync, followed by a restart. Relative paths for `LocalCluster`, `SlurmCluster` and `reorder up`.
- An interrupt in both modes, and 30 random programs of 14 steps with task errors, irreproducible functions and a killed node.
- The xarray job of `benchmarks.beyond_memory` at memory 0.25 on 2.5 GB, verified: decoded 1.0, read 9.3 and written 3.8 times.
- Six runs of the tests on S3.

Not tested: the drop of an array during an automatic checkpoint, a paused node's late write, and a cluster that is copied
without `reorder restore`. Such a copy has its original's history id, so the two must not share a scratch.

## Changed tests

By their line counts, the commits of scratch modify only the test files that they have added. No earlier test was weakened.
