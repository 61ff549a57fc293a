# A node cannot start on a file system without a free block

- **Found by:** operator test (`node_cannot_start_on_full_file_system`).
- **Symptom:** The start fails with `ENOSPC`, or rejects the default `disk_limit`. Nothing is lost. Also in 0.3.0.
- **Cause:** `format_arena` writes the header of the overflow arena at the start.
- **Open:** Not attempted. Executors and peers map that header, so a start without it needs a new mode.
- **Test:** `test_store_restarts_on_a_file_system_without_a_free_block`, an expected failure.
