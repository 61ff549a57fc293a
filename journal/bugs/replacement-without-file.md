# A commit freed a durable array before its replacement had been read

- **Found by:** a review of the [earlier fix](file-result-replaces-durable-array.md), then reproduced on real processes.
- **Symptom:** After `x = opened * 2`, removing the file before the next `sync()` lost both values, and `sync()` returned. Separately, each sync after `state = state + 1` stored
  every new opened variable of that shape, until a later array did not fit.
- **Cause:** The drop of the old `x` committed at once, and only a later sync read the file. Each opened variable could take a third of the *remaining* space.
- **Fix:** The drop of a synced array is withheld while a value of a file lives that no sync has accepted. The array is then simply live, so the snapshot advances and stays one whole
  commit, which two earlier attempts had broken. The next sync stores the possible replacements and drops it. If one is unreadable, it becomes an orphan for `recover_arrays()`, with a warning.
  After `x = f(x)` the new arrays of that shape take the old one's role. A synced array is still withheld if a value of a file has its shape. The opened variables that syncs store share one third of the capacity, newest first.
- **Rejected:** Storing each result of a file at its line, which fills the disks with intermediates and misses `x = opened`. Storing it when the drop is logged, which adds a hidden sync point to an unrelated call.
  Raising the read error from `sync()`, because the unreadable value may be unrelated.
- **Wrong guesses:** A withheld array made a later launch raise `ClusterMemoryError`, so admission now frees it first. A rollback passed it to the fault, and the sync then overlooked it.
  At first the newest array counted as the successor of every dropped one, so `x, y = opened * 2, y + 1` lost `x`; a test of this fix found that.
  Seed 12862 of the simulator found that the fault of the failed read kept the recovered arrays alive after their drop.
- **Remains:** If a launch needs that space before the sync, the old value is given up as before. So is an `x` that was updated since the sync, if another array of its shape is created just before its drop. The driver still sees no names.
- **Cost:** One more copy of such an array until the next sync. A client without a durable sync runs none of this.
- **Tests:** `tests/integration/test_durable_replacements.py`.
