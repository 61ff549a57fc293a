# Review against the documents of Zarr, S3, NFS, Lustre, Slurm and PBS

The subjects are the block store, scratch, checkpoints, the publication of writes, source versions, leases and batch clusters.
No NFS, Lustre, PBS, Slurm federation or Amazon service was run. Each fix has a test with a mock that follows the source named here,
so a misreading of that source would be in both. The tests are `test_shared_file_systems.py`, `test_s3_semantics.py` and `test_batch_policy.py`.
"Holds" means that the code was read, unless the row names a run. "Recalled" means that no copy of the source was checked.

## NFS

| Assumption | Source | Verdict |
| --- | --- | --- |
| NetCDF tasks can write adjacent bytes of one file if they do not read it | Linux, `nfs_can_extend_write`: a write is extended to the whole of any cached page | **Wrong value, fixed.** The client's host has the pages that HDF5 wrote, and may run a node. The client evicts them. The test checks only that call |
| A failed lookup in the target is current | nfs(5), `lookupcache`: it is cached until the directory's attributes expire | **Wrong value, fixed.** An update kept a chunk that another host had just added, instead of removing it. The updated directories are opened under the lock |
| A writer or a reader sees the lock of another host | The same | **Wrong value, fixed.** The writers of a root and of its group could miss each other. The directories of the locks are opened first |
| Renaming the staging directory stops a late task | The same: a cached handle follows the directory | **Wrong value, fixed.** The task could replace a published chunk until the cleanup. Its temporary directory is removed before the lock |
| Renaming its directory stops a publisher that was taken over | The same; `acdirmax` of 60 s is recalled | Holds unless `acdirmax` exceeds the takeover's 120 s |
| `stat` shows that another host has changed a target file | nfs(5): only an open revalidates | Fixed, without a test of its own: it uses `read_status` |
| The link count shows whether a retransmitted `link` succeeded | Linux, `nfs_link`. That NFSv4 returns no attributes after an error is recalled | Fixed: the inodes are compared. A checkpoint could take its own manifest for another's |
| A failed `rename` has had no effect | rename(2), BUGS | False error, fixed in the block store and in publication |
| An object that was absent is found once it exists | nfs(5), `lookupcache` | False error, fixed: a failed read opens the parents and is repeated |
| A removed file gives `ENOENT` | `ESTALE` on an open handle, recalled | False error, fixed in the block store and in the wait for a lock |
| Every listed file can be deleted | Linux, `nfs_unlink`: a silly rename gives `EBUSY` | False error, fixed: listings omit `.nfs*` |
| A listing is current, which holds and manifests need | Linux, `nfs_lookup_verify_inode` | Holds without `nocto`, as the guide says |
| A retransmitted or concurrent `mkdir` is harmless | Linux, `nfs_mkdir` drops the dentry after an error | Holds |
| A write error that appears at `fsync` or `close` is seen | Recalled | Holds: both precede the name |
| A change of a source is seen despite cached attributes | nfs(5), close-to-open | Holds: it uses `fstat` after the open |
| A lease can be read during its removal, and dated by this host's clock | nfs(5) | Mismatch, passed to the work on directory leases |

## Lustre

| Assumption | Source | Verdict |
| --- | --- | --- |
| A rename within one mount succeeds | `mdd_rename_sanity_check`: `EXDEV` between project quotas, in later releases only for directories | Fixed. An update could stop halfway. A store with its own project stages inside itself, and one with a project further down is refused before any rename |
| Locks may be absent, or local to a host | mount.lustre(8): `noflock`, `localflock` | Holds: publication and checkpoints need no locks |
| A full quota gives `EDQUOT` | Recalled | Holds: it counts as `ENOSPC` |
| One directory takes the objects of an array, about 470,000 | No source found; ldiskfs's 10 million is recalled | Not verified |
| File times come from one clock | No source found; that clients set them is recalled | Not verified. A change by a host whose clock is late by more than the age of the store's last change could be missed |

## S3

| Assumption | Source | Verdict |
| --- | --- | --- |
| A completed upload becomes the object | User guide, "Concurrent multipart upload operations": a write or a deletion after the upload began may take precedence | **Wrong value, fixed.** Only replacements were checked. See below |
| An error of one key in `DeleteObjects` is final | botocore 1.45's model: `InternalError`, `SlowDown` and conflicts are to be retried | False error, also after a commit, fixed |
| Every request accepts a requester's charges | The model: `DeleteObjects` has `RequestPayer` | False error, fixed |
| Uploads can be listed by any prefix | The model: a directory bucket needs a final slash | False error, fixed |
| A new object fits in one request | s3fs's source: 5 GB | False error for a block of that size in scratch, fixed |
| A copy of over 5 GiB, 10,000 parts of at least 5 MiB, 1,000 keys per listing and deletion | The model; the limits of parts are recalled | Holds. Parts of 16 MiB allow a chunk of 156 GiB |
| A completion can fail with status 200 | Recalled | Holds: the body is checked |
| 503 `SlowDown` is retried | s3fs, `_error_wrapper` | Holds: a direct request is repeated through s3fs |
| A conditional create can give 409, or 412 after its own success | The model, `IfNoneMatch` | Holds: it reads the object, and manifests and locks have unique contents |
| Credentials outlast a signing template of 120 s | botocore's refresh 10 minutes ahead, recalled | Holds. The keys of a `session=` are not refreshed, as the guide says |

A task now reads the version of a key before it begins an upload to an existing array, which is a fourth request per chunk. New stores and
replacements send none. The plan already reads those versions, and compares them.

| Option | Outcome |
| --- | --- |
| Raise if they differ | Four tests failed: a write after an interrupted plan, and the later of two writers of one chunk, must succeed |
| Compare `LastModified` with the start of the write | Not built. It has whole seconds, and shows no deletion |
| Read the versions in the client before the tasks | Not built. One process would send every request |
| Release the lock and run the tasks again, up to four times in all (chosen) | Those tests pass unchanged |

## Slurm, at b4cda3bb19

| Assumption | Source | Verdict |
| --- | --- | --- |
| All jobs are in the cluster of the latest one | sbatch(1), `--clusters`: each goes to the earliest cluster | **Fixed.** `scancel` could hit another job with that id. Later jobs follow the first |
| `REVOKED` is an end | squeue(1); `job_info.c`, where the origin's record hides the sibling's | **Loss, fixed.** The job ran, and was never drained. `--sibling` gives its state |
| The other states, and the output of `--parsable` | squeue(1), `sbatch.c` | Holds |
| The formats of times | An earlier review, with the manual pages of 22.05 | Not checked again |
| `scancel` of an ended job is no error | `scancel.c` | Holds |
| No variable overrides a directive or hides a job | The variables in sbatch(1) and squeue(1) | Holds |
| An ended job is listed before `MinJobAge` | 300 s by default, recalled | Holds from 30 s. Below that a failed job may count as cancelled |
| SIGTERM reaches every process, and SIGKILL follows after `KillWait` | Recalled | Holds: the stub signals all descendants. A longer drain leaves one copy |
| A requeued job returns to the queue | squeue(1) | Holds |

## OpenPBS, at cd7ab5eda

| Assumption | Source | Verdict |
| --- | --- | --- |
| State `M` ends | `svr_chk_histjob`, `qstat.c`: only a query without `-x` follows the job | Fixed. A failed job counted as queued for good, and was not replaced |
| The exit status tells `qdel` from a failure | `update_job_finish_comment` | Fixed: the comment decides. Status 265 can be a failure, and 137 a deletion |
| The loss of a host is a failure | `node_manager.c`: `Exit_status` is -20 | Holds |
| The states, and the messages about unknown jobs and history | `job.h`, `pbs_messages.c`, `qdel.c` | Holds. JSON and job arrays are not used |
| `qdel` may refuse a job between two states | `req_delete.c` | Holds: the controller repeats it |
| A job has time to drain after SIGTERM | No source checked | Not verified, and not promised |

## Zarr

Each case was written by zarr-python, read, updated in a region that covers chunks in part, and compared bit for bit through zarr-python.

| Assumption | Source | Verdict |
| --- | --- | --- |
| A shard's index may be first, big-endian or without a checksum; shards may nest; an absent chunk is 2^64 - 1 | zarr-specs, sharding; run | Holds |
| Big-endian, transposed and checksummed chunks, both key encodings, and format 2 with order F, slashes or no fill value | Run | Holds |
| Fill values of -0.0, NaN and -inf; a NaN in hexadecimal (only read) | Run | Holds |
| An unknown extension or storage transformer is refused, unless `must_understand` is false | zarr-specs, core; run, only read | Holds |
