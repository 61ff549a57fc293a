# A chain of unstored function results took exponential time (partly open)

- **Found by:** work on [large ufunc results](large-ufunc-results-refused.md).
- **Symptom:** Each line of `x = ro.map_blocks(f, x, x)` on a stored array of 51% of the capacity doubled the work: 14 lines
  on 29 tiles computed 86,563 tiles again. The values were right.
- **Cause:** The planner of a `Graph` measures a centered cell, which straddled two tiles. If only one tile fits in a task, it
  found no cell for the whole chain, and nested one `Graph` per line. Their cells were half a tile, and each computed the whole tile.
- **Fix:** If the planner finds no cell, a `Graph` with a user's function keeps its unresized cells, provided that the largest
  fits and repeats no work. 20 lines now compute about 6,000 tiles again.
- **Open:** If the operands' tiles are not aligned, as in `f(x, x[::-1])` with a short last tile, the planner can still find no
  cell for the whole chain, even with tiles of a sixth of the task's limit. The graphs are then nested, and each line multiplies
  the work: 6 lines on 29 tiles compute over 10,000 again.
- **Failed attempts:** The fix does not change that case. Another search for cells was not tried, because it would affect every `Graph`.
- **Cost:** None measured.
- **Test:** `tests/integration/test_function_chains.py`, with an expected failure for the open case.
