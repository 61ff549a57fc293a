# No process wrote the final checkpoint while a killed standby waited for its restart

- **Found by:** a test that killed the standby process twice, and then the cluster's owner.
- **Symptom:** The last `publish` was in no checkpoint, without an error.
- **Cause:** Two starts of the standby were at least 5 s apart, and the owner died in between.
- **Fix:** That interval applies only to a standby that exits with an error status or cannot be started.
- **Remains:** If both die within the milliseconds of a restart, or within that interval, the names are those of the last checkpoint, as after a power loss.
- **Test:** `test_standby_is_restarted_and_writes_for_a_killed_owner`.
