# Attempts on eight open bugs of loss and wrong values

| Bug | Result |
| --- | --- |
| Servers write after the loss of their directory's lease | Fixed |
| Two clusters share a directory whose locks are local to each host | Fixed |
| A store behind `simplecache` or `filecache` mixes two versions | Fixed |
| A remote VRT named `.tif` hides its sources' masks | Fixed |
| The batch host of `reorder slurm` | The documented command has none. Open under `sbatch` |
| A checkpoint waits for a launch | Fixed for references to files. Open for what only the nodes can write in time |
| A backup is copied over directories of release 0.3 | Open |
| Output stays after a rollback | Open |

## Directory leases

Only the launcher checked the lease, every 0.2 s, and the holder of a lock ignored its loss. It was not renewed during the imports either.

| Option | Verdict |
| --- | --- |
| Never take over from another host | The next job after a killed one is an ordinary program |
| A new directory for each owner, and servers that use only a descriptor of theirs | A complete fence, but executors open segments by path, and a descriptor does not survive a remount. Not built |
| A check before each change | Leaves the operation of a process that is paused after its check |
| That check, and the new owner voids what such a process holds | Chosen |

A server opens its lease before each change, and again before it acknowledges a durable write. If the lease is gone it kills its process group.
The descriptor or name that a change uses exists before the check. After removing the lease of an owner that it cannot prove dead, the new
owner gives the logs and identity files new inodes, renames every segment, and deletes the temporary logs and connection files. A marker makes
the next owner finish that after a crash. A late operation can then only add a segment of an old epoch or a marker, or void a log's stamp.

The holder of a lock counts a missing lease as a takeover only if another process has since written the lock file or a lease, so deleting
the files of a running cluster still does not kill it. The age of a lease is now measured by the file server's clock.

Cost: one `open` for each write and deletion, and one `rename` for each segment after a takeover. No format changed. If the disk is too full for a
lease or for the copies, the start goes on without them. The tests simulate the file systems; none ran on NFS or Lustre.

A cluster in a loop of durable syncs was paused at a random time, and resumed after another had taken its directory and written to it.
In 8 of 8 runs the second found the last acknowledged value or its successor, the first raised, and a third start found the second's value.

## Caches of fsspec

An earlier attempt set `check_files=True`, which `simplecache` ignores. The store now keeps its own entries in the cache's directory, each ending
with a digest of the object's size, ETag and time. It covers the metadata and the coordinates that xarray reads, too. An object is not cached if it has
no validator, is a member of a tar archive, or has a time within the last 60 s. `filecache::zip://`, which raised, works as a result.

Cost: one request for the version at each read, and two for a download. Serving the entry when that request fails would mix versions again during
an outage, so a host without access to the source needs `check_files=False`. A cache of a whole archive (`zip::simplecache::`) is still fsspec's alone.

## Nested VRTs

After a read, the header of each source that it has used decides whether that is a VRT. If one is, the read is repeated with the verification of masks.
Opening every source at the opening would cost a request for each tile of a mosaic.

The first version took the number of open datasets as the sign that GDAL's pool had closed some, as the verification did. Its test returned
unmasked cells, and so did the old code for a source named `.vrt`: the pool closes a nested VRT together with its sources, so the count stays
below the limit. A sentinel source that is opened before the read is the first that the pool closes, and has replaced the count. After an overflow,
the headers of the sources that the XML positions in the window are read, once for each process.

## The batch host

On Slurm 22.05 with four daemons:

| Attempt | Result |
| --- | --- |
| `scontrol update BatchHost=` in a batch job | "Update of this parameter is not supported" |
| Shrinking the job to the other hosts | Refused |
| `sbatch --no-kill --requeue`, first host down | The job ends, with its data |
| `salloc --no-kill`, first host down | The published array is intact |
| `salloc --no-kill`, with `salloc` and `srun` killed at once, as by a crash of the login host | The array is intact. The manual had assumed otherwise |

So the manual now starts with `salloc`, and its `sbatch` script has `--checkpoint`. Slurm kills every process of a batch job, so none can keep it
alive, and a refusal would break the script of release 0.4.

## The checkpoint during a launch

A subprocess of the client now reads the files of a reference, so no library runs beside the program's thread. Its digests are pinned like a task's.
A plain process would import the user's module without the client's globals, and could write other values. So this one loads the captured
modules and runs the setup functions, as an executor does (`test_reference_is_written_with_the_captured_engine_and_the_setups_during_a_launch`).

The client's link limits the rest. Neither of these was built:

| Option | Verdict |
| --- | --- |
| `publish` writes each such value before it returns | A loop that publishes a large value would write it at each step |
| A new epoch that starts with the checkpoint's tasks | It restarts the running tasks, and so repeats their effects. A task that is longer than the interval would never finish |

A fix needs nodes that write beside their executors, outside the program order.

## A backup over release 0.3

Neither a segment of that release nor the catalog names the history or the checksum of a block's value, so only the times of the files can tell a foreign
segment. Two detectors were evaluated on the directories of the test:

| Detector | Misses | False refusal |
| --- | --- | --- |
| A segment's `mtime` is later than the logs' | `cp -r`: 0.4 s earlier | An intact directory: its final save is 0.3 s later, and may take 600 s |
| A segment's `ctime` is earlier than that of `cluster-id` | A copy that skips unchanged files, as `rsync` does | A copy to an empty directory that takes `blocks` first |

Each would refuse intact data of a released version, and neither is complete.

## Output after a rollback

A prototype made a launch commit before its warning is shown. `y = x / 0` on 256 MiB and two hosts, in seconds, as the median of three runs of eight steps:

| Commit before | First step | Later steps | Copied for the steps |
| --- | --- | --- | --- |
| No warning | 0.05 | 0.04 | 0 |
| Every warning | 0.14 | 0.14 | 2 GiB |
| The first of each text and line | 0.13 | 0.04 | 256 MiB |

The last removes the cost for a loop. It was not adopted: each line of a notebook that meets a NaN would copy all live results, and both open tests would
still fail, because they have too few nodes for any commit. There the launch must return with its output before it is known whether a node
will join. Committing it with one copy would free the previous commit, of which the absent hosts have the second copies.
