# A repair by fault.indexers after resample(...).map(f) changed the wrong year

- **Found by:** a test that followed the tutorial with other analyses.
- **Symptom:** After an error in the third year, `fault.indexers` was `time=0:6`. Assigning through it overwrote intact data of the first year, and the retry failed again.
- **Cause:** The indexers refer to the argument of the failing call, which is the group. Only `f` has that object.
- **Fix:** `map` calls `f` in a scope that has the group's indices, and a launch records its scopes. The indexers are translated once the error has left `f`, or
  when a deferred error or `find_failures` creates the fault later. A handler inside `f` still gets those of its group. `tile_slices` is unchanged.
- **Rejected:** Translating whatever error passes through `f` is wrong in deferred mode, where it can belong to an earlier group. Always translating breaks a repair
  inside `f`. Assuming that a derived argument of the group's length has its order is wrong for `group[::-1]`, so such an argument gets the whole group.
  Keeping its slices along the other dimensions was wrong for `group.sel(x=...)` and `group.sortby("x")`.
- **Cost:** A group with gaps, such as a month, has an array of integers in place of a slice. The indexers of `group * 2` are wider than they need to be.
- **Test:** `tests/integration/test_grouped_faults.py`.
