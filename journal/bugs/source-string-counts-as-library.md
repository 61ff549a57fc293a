# A program in a string counted as a library after a `groupby`

- **Found by:** array test, as a lead about `np.median`.
- **Symptom:** In `python -c`, `exec` or `eval`, `tile_slices` could lack the failing element: it was transposed, or relative to a pass.
  `indexers` was `None`, and the fault could name the line of a caller.
- **Cause:** The search for the user's frame remembers the filenames of libraries. A `groupby` over a coordinate in a file launches
  from the generated `__init__` of a dataclass, which added `<string>`. The arguments of the user's call were then not found.
- **Fix:** A filename in angle brackets is never remembered, so the module of each such frame decides.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `test_fault_in_a_source_string_has_its_line_and_region_after_a_groupby`.
