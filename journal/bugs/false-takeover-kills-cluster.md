# A running cluster lost its lease, and killed itself

- **Found by:** an operator's test of remounts and second starts.
- **Symptom:** All servers got SIGKILL, and the blocks that were only in memory were lost, after a remount of a file system without locks, or after a second start that got the lock through a deleted `process.lock` or a second mount.
- **Cause:** Without a lock, any ENOENT of the lease counted as a takeover, also that of an absent directory. With a lock, a lease of the same host was revoked without a look at its owner.
- **Fix:** A takeover needs the same directory, reachable, without the lease. A start watches the lease of a process of this boot that may run, and is refused if it is renewed.
- **Failed attempt:** Refusing whenever the owner runs also refused the copy of a running cluster's directory.
- **Cost:** Such a copy starts 5 s later.
- **Tests:** `test_lease_without_a_lock_outlasts_the_absence_of_its_directory`, `test_start_after_the_deletion_of_the_lock_file_leaves_the_owner_running`.
