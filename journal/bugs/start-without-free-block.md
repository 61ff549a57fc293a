# A node cannot start on a file system without a free block

- **Found by:** operator test (`node_cannot_start_on_full_file_system`).
- **Symptom:** The start fails with `ENOSPC`, or rejects the default `disk_limit`. Nothing is lost. Also in 0.3.0.
- **Cause:** `format_arena` writes the header of the overflow arena at the start.
- **Open:** Executors and transfer processes map the arenas once, at their start, so the file cannot be formatted later.
- **Failed attempts:** After `ENOSPC`, an empty arena in memory took the place of the file. On a full `tmpfs` the node then started, and a
  sum was right. But it could never overflow again: after space had been freed, a launch of 200 MiB that succeeds after an
  ordinary restart raised `ClusterMemoryError`. The error at the start is clearer, so the change was undone. A file that reserves
  blocks was not tried, since the program that has filled the disk can take them as soon as they are released.
- **Test:** `test_store_restarts_on_a_file_system_without_a_free_block`, an expected failure.
