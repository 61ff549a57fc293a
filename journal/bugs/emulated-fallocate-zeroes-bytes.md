# Spilling zeroed bytes on a file system without `fallocate`

- **Found by:** the test of [the reservation of whole chunks](bus-error-on-full-file-system.md) (`spill_without_fallocate_zeroes_bytes`). No release has it.
- **Symptom:** On ext3, a spilled `x + 1` silently had single zero bytes.
- **Cause:** The reserved range included live neighboring buffers. glibc's emulation reads one byte of each block and writes it back if it is zero, which raced with their writers.
- **Fix:** The arena extends the range of a buffer only into chunks that no other buffer has reserved.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/unit/test_overflow_arena.py`.
