# A repeated cut withheld an array without its last write

- **Found by:** core test (`withheld_drop_loses_last_write`).
- **Symptom:** After `x += 1`, the drop of the durable `x` and `sync()`, `recover_arrays()` returned `x` without the increment, if a
  successor was too large for the disks or was lost.
- **Cause:** The last value of a dropped array was freed when a cut began. Only that cut finds out about such a successor, and the next
  one could then withhold only the committed value.
- **Fix:** The last value stays on the nodes, outside the cut, until the cut commits. Every abandoned cut restores it.
- **Failed attempts:** At first the cut that follows a full disk was sent before the command that frees the value, and failed again.
  A background cut also freed the value, and then failed without a rollback (`failed_background_commit_loses_last_write`, from the
  test of this fix).
- **Cost:** One dead version per dropped durable array stays for the length of a cut. If a required cut then lacks space and no
  successor is oversized, the version is freed and the cut repeated. A successor that only this repetition finds lost, or a Ctrl-C
  that makes it optional, could still leave the committed value; neither was reproduced.
- **Test:** `tests/simulation/test_withheld_writes.py`.
