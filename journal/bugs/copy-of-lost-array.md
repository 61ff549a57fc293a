# A copy of a lost array blocked all commits

- **Found by:** core leads.
- **Symptom:** After `lost.copy()`, no cut committed, and `sync()` rolled back unrelated launches
  (`copy_of_lost_array_blocks_all_commits`).
- **Cause:** A cut required two copies of every version that a new key shares, also of a committed one that no member has.
- **Fix:** The fault of a replication names its version. The next cut leaves a lost, committed version out, unless a published or
  durable key would get it.
- **Failed attempts:** None.
- **Cost:** One abandoned cut for each lost version and epoch.
- **Test:** `tests/simulation/test_durable_updates.py`, `test_copy_of_lost_array_does_not_block_commits`.
