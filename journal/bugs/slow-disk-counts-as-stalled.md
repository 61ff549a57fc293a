# A slow disk counted as stalled

- **Found by:** fault histories
- **Symptom:** `slow_healthy_disk_rolls_back_durable_update`.
- **Cause:** The new stall detection saw the writeback of a whole segment as one step.
- **Fix:** A durable batch waits for the disk after each 16 MiB, which counts as progress.
- **Failed attempts:** None.
- **Cost:** The disk queue drains at each step. A node that gets less than 16 MiB per 30 s still counts as stalled.
- **Test:** `test_durable_batch_waits_for_the_disk_in_bounded_steps`.
