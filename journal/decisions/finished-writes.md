# Finished writes

## Problem

Each new epoch restarted `to_zarr` and a launch into scratch from the first tile. With batch jobs that are replaced every 40 s, a write of
60 s never finished. A function with random numbers then conflicted with its own objects, and the fourth join raised `ScratchConflictError`.

The existing mechanisms all keep a *block on a node*. A writer has none: its input is released at once, and the record of its task left with a drained node.

## Options

| Option | Outcome |
| --- | --- |
| Let `FinishedPasses` keep launches with effects | Not built. It keeps whole slabs, and restores a lost marker by running the function again |
| Move the records of writers with their shards | Not built. It does not survive a node's loss, although the object does |
| List the store before the replay | Not built. A listing has neither the text of the task nor the results that publication needs, and a staged NetCDF file has no keys |
| Give the unfinished objects new names in each epoch | Not built. No conflict could occur, but the description of the array would change after its launch was planned, and so would the stored format |
| Delete or replace a conflicting object | Rejected. A paused writer could do so after the commit |
| The driver keeps what has been reported, and the next dispatch skips it | Chosen |

## Design

The driver already has the digest and the outputs of each finished block. `driver/core/finished_writes.py` turns them into a mask of skipped blocks for each
stage: the finished blocks of writers, the blocks that fed only those, and each finished stage that no remaining task reads. A node names zeros as the markers of
a skipped writer, so the barriers between passes stay as they are. Every writer syncs before its task ends, so the work of a crashed node counts too.

Reports lag by up to a second, and a new epoch drops those in flight. That alone would repeat a few tiles at each join, and one repeated tile is a conflict. So each
node keeps its reports of the last 10 s, and adds them to the listing that begins the epoch. It answers once its running writers have ended, which takes at most 0.4 s.

A crashed node lists nothing, so its last objects exist without a report. A repeated writer then accepts the object that exists (`Stage.keeps_object`), which is one valid
result of the task. It does not if anything else of that run could contradict the object: a second output, a side effect, printed text, a source without a fingerprint, or
an earlier dispatch whose inputs may have differed. The launch then starts again, as before.

## Numbers

| Case | Before | After |
| --- | --- | --- |
| `to_zarr` of 300 chunks, jobs replaced every 40 s | `ClusterError` | Returns |
| Four joins during a random function into scratch | `ScratchConflictError` | Returns |
| Simulator, 64 chunks, three joins or a drain, 32 seeds | Not measured | No chunk is written twice |
| The same with a crash | Not measured | At most 5 are |

A launch without an epoch pays one record per block on its node. An epoch during a write waits for the listing, and no longer runs ahead of a silent node.
