# What the reviews of histories, sources and moved tasks had left

A model that wrote neither the mechanisms nor their first reviews did this work.

## A reused history id

Two of three hosts were restored with an earlier id. The third had the longest log, and won the election.

| Option | Verdict |
| --- | --- |
| Bind the id to the backup's contents | The usual reuse is with the same backup |
| Record the used ids on each host | State outside the data directory, which a new host lacks |
| One host must always generate the id | It can be the host that is missed |
| **A log that is unchanged since its restore counts as empty for a candidate that has committed since** | Chosen. A commit changes a majority of the logs, so two unchanged ones prove the reuse. One host that starts late still joins |

There is then no leader, no log is overwritten, and the status names the cause. One host that is restored alone with the current id joins the other two.

The first version failed in 273 of 600 seeds. A leader appends its first entries before any commits, so an idle log's stored commit index
was still the backup's. The first commit now takes a snapshot, which omits the restored position. All 600 seeds then passed.

## A manual copy over release 0.3: still open

The colliding version ids are already on disk, so new ids cannot help. A marker of the upgrade exists (the token file), but the copy precedes it.
Two rules on file times were evaluated on the directories of the expected failure, and on correct ones:

| Directory | A segment's `mtime` is after the coordinators' files | A segment's `ctime` is before their logs' |
| --- | --- | --- |
| Mixed by `cp -a` | Yes | Yes |
| Mixed by `cp -r` | No | Yes |
| Correct, in place | Yes | No |
| Correct, moved by `cp -a`, or an incremental backup | Yes | Yes |
| Correct, moved by `cp -r` | No | Yes |

Each mixed directory has the results of a correct one, so both rules would refuse valid upgrades. On several hosts they would also compare clocks.

## Sources

| Case | Result |
| --- | --- |
| A shard on HTTP is rewritten between the requests for its index and its chunks | Reproduced: the values of the neighboring chunk, or `CorruptSourceError` with compression. Fixed: the index is read again, and if it differs, the whole shard in one request. A part of a shard costs one more request, and a whole one costs one fewer. Mirrors that alternate between two encodings could still pass this check |
| A Zarr store on HTTP is replaced between the first reads of two chunks | The contract: each chunk keeps the values of its first read, and a read of both raises. The metadata's ETag cannot be a version, because an append changes it too |
| S3 without `chunks=`, with repeated launches | No wrong value. It is now a test |
| An unchanged NetCDF file with a new ETag and a `Last-Modified` after the opening | It raises, and the headers equal those of a rewrite. A client whose clock is late widens that interval. Release 0.4 raised for every new ETag. Listed |
| One step of a Blosc chunk on HTTP | Unchanged, and listed |

A host that kills its transfer processes too gave `ExecutorCrashError` after 12 attempts, and is listed.

## Tests that the first reviews changed

| Test | Verdict |
| --- | --- |
| `test_down_without_a_leader_stops_the_nodes_and_fails` | As strict, with the same timeout and assertions. The former order let a leader be elected, which is not the state under test |
| `test_replaced_zip_archive_is_detected` | Stricter: it no longer accepts any `OSError` |

## Review of the rule for a reused history id

Read by someone who did not write it. An unchanged restored log answers as an empty, non-voting disk, so it can only complete an election in which
both other replicas take part, and cannot hide a committed entry. The cost is liveness in one case: if a host starts late after a restore and another is
down by then, there is no leader until that one returns, as with an empty disk.
