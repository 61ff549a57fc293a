# A result of a file replaced a durable array, and was not stored

- **Found by:** scripts that repeat the documented limits on real processes.
- **Symptom:** After a durable sync, `state = opened * 2; client.sync()` freed the old value and stored no new one, so both were gone with the file. `state = state + opened` that did not
  fit returned without an error. A script that had handled a refused sync exited with status 1 if its cluster closed first.
- **Cause:** A result of files alone did not count as a possible replacement, and one that could not be stored did not hold the snapshot back. `close()` took any stale snapshot for an unreported one.
- **Fix:** Every value of a file counts once a synced array is gone, and the sync stores it if there is space. One that does not fit holds the snapshot back, if more stored arrays of its shape are gone than new ones exist.
- **Rejected:** Requiring every shape. `celsius = archive - 273.15` beside a loop that rebinds a small durable state would then raise at each sync.
- **Failed attempt:** At first any result of a lost shape held the whole snapshot back. A test of that fix lost `state = f(state)` in a power cut, because an unrelated `opened - 273.15` had stopped the
  background commits from advancing it. The audit's histories raised in ordinary syncs, also when the old array had been too large to store itself, and a node that was absent for a moment pinned a snapshot in which nothing was volatile.
- **A second failed attempt:** Advancing the snapshot without such a result, and keeping only the old arrays of its shape, passed those tests. The simulator rejected it: the snapshot was no longer one whole commit.
- **A third failed attempt:** A new array of the lost shape ruled out an opened variable as the replacement, so that variable was not stored. Without that rule, many opened variables of one shape could fill the disks, so they now share one budget.
- **Later:** If the file was removed before the sync, the old value was [gone too](replacement-without-file.md).
- **Remains:** The driver sees no names. If a name is rebound to a value of files alone that has another shape and takes over a third of the free capacity, or to a selection of an opened variable, that counts as a drop.
- **Cost:** A sync after the replacement of a durable array can store small results of files that it left as descriptions before.
- **Tests:** `test_value_of_files_alone_that_replaces_a_durable_array_is_stored` and the two tests after it, in `tests/audit/test_audit_durability.py`.
