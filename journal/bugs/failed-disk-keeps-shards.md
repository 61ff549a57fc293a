# A node with a failed or stalled disk kept its shards

- **Found by:** core test, core leads
- **Symptom:** `failed_disk_of_one_node_makes_arrays_unreadable`, `failed_disk_is_reported_as_crash_of_task`, `stalled_disk_hangs_commits`.
- **Cause:** Heartbeats did not depend on the disk, and a new executor had to read the overflow file.
- **Fix:** After an I/O error the node probes its directory. If that fails, or an awaited write stalls for 30 s, it holds no shard until the disk works again. It stays a member, because its memory may have the only copies. Stalled requests fail after 60 s, and executors start without the overflow file.
- **Failed attempts:** None.
- **Cost:** A disk that takes 60 s for one `fsync` fails a durable commit.
- **Test:** `tests/unit/test_storage_faults.py`, `test_node_holds_no_shard_while_its_disk_has_failed`.
