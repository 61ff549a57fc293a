# A buffer read a temporary array in scratch before it was written

- **Found by:** random programs at the limits of the capacity.
- **Symptom:** A rechunk, `map_overlap` and a gufunc with two results raised `ScratchError`, which reported lost objects.
- **Cause:** A temporary array is read through a map whose second operand exists once the writers have finished. The search for shared reads
  descended into that map, and gave the bare source to a buffer stage, which waited for nothing.
- **Fix:** The search treats that map as a leaf, so every buffer of the array has the gate too. Adding the gate to stages afterwards was not
  built: each planner that adds buffers would have to remember it.
- **Cost:** None was measured.
- **Test:** `tests/integration/test_scratch_gates.py` checks the dependencies of every planned stage, so it does not depend on the race.

## Two suspicions from reading the same code

| Suspicion | Result |
| --- | --- |
| A buffer reads the zeros that `_spill_inputs` puts around the region that it writes | No result can depend on them: the region is the bounding box of all that the stage reads of that node, through whole tiles of the kernels above it. A merged buffer region could at most compute unused elements from them. 160 small programs took the logarithm of a permutation of a lazy kernel, mostly below a second kernel, and read two distant ranges. 9 were refused for their size, 31 had the zeros, and none had a wrong value or a warning. The plans of 22 of those were searched, and no block reads a zero. The code is unchanged |
| In deferred mode, `launch_stage` catches the `UnrepeatableResultError` of an earlier launch | It does catch it, and its retry raises it again with the right launch, because an error that a library suppresses is raised by the next operation. `tests/integration/test_deferred_refusals.py` now covers that. The code is unchanged |
