# An orderly stop lost committed blocks silently

- **Found by:** operator test, core test, core leads
- **Symptom:** `orderly_stop_above_disk_limit`, `orderly_stop_saves_cache_instead_of_committed_data`, `missing_segment_ends_save_at_orderly_stop`. A node that was killed after 10 minutes of saving was not reported either.
- **Cause:** The save was an ordinary durable write of all keys, within the disk limit, and its first error was only logged.
- **Fix:** It writes only committed blocks, ignores the limit, and continues after an error. `reorder down`, the commands of the hosts and `close()` report a failure or a timeout.
- **Failed attempts:** None.
- **Cost:** A stopped node can exceed `disk_limit` by its memory. Its next run then does too, because it could otherwise make nothing durable.
- **Test:** `tests/integration/test_restarts.py`, `test_final_save_exceeds_the_disk_limit_and_continues_after_an_error`. The simulator checks that a stop would omit no committed block.
