# A full file system killed executors with SIGBUS

- **Found by:** history test (`full_file_system_raises_bus_error`).
- **Symptom:** When a node's ext4 file system filled during a launch that spilled, a correct function raised `ExecutorCrashError`.
- **Cause:** The overflow arena reserved and punched page-aligned ranges. With large folios, a write fault needs disk blocks for the
  whole folio of up to 2 MiB, including the holes beside the buffer.
- **Fix:** The arena reserves aligned chunks of 2 MiB, and punches a chunk when its last buffer is freed. A lock orders that
  against an allocation in the same chunk.
- **Failed attempts:** None. Aligning each buffer to 2 MiB was rejected, because small blocks would multiply their disk space.
- **Cost:** Partly used chunks take disk space that `disk_limit` does not count: under 4 MiB per contiguous run of buffers. An allocation
  can fail while up to 4 MiB more than its size are free.
- **Test:** `tests/unit/test_overflow_arena.py`.
