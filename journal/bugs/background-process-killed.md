# A failed launch killed the background process of an earlier one

- **Found by:** test of the cluster fixes.
- **Symptom:** See `failed_launch_kills_background_process_of_committed_launch`.
- **Cause:** All tasks of an executor shared one process tag.
- **Fix:** The node assigns a tag for each task.
- **Failed attempts:** None.
- **Cost:** One system call per task with effects.
- **Test:** `test_cancellation_spares_the_background_process_of_an_earlier_launch`.
