# A scan of an unstored array of nested scans took minutes

- **Found by:** the fourth test of the function fixes (`nested_scans_of_large_file_take_minutes`).
- **Symptom:** On nodes of 2 MB, `np.cumsum` of a file expression of 3 MB with three scans and five assignments ran for over 150 s. Reading
  the expression takes 0.5 s.
- **Cause:** A scan inside a `Graph` starts at index 0 for each cell, but the planner counted only the elements that a step returns. If the
  scan read an operand, a shorter cell seemed free, so rows of 6,000 elements got cells of 3 and were scanned 1,000 times. The planner
  also accepted any repetition in order to fit a cell, which gave cells of 4 elements if half a row was just below the limit.
- **Fix:** A scan counts the elements before its region too. The program now takes 2 s. If the cells that fit multiply the work by more than 64, the
  expression stays a tree with stored carries, as it does with slightly longer rows.
- **Failed attempts:** None.
- **Cost:** For the last 1% of row lengths below that limit, a long loop that reuses its scans is refused at a line instead of running that slowly.
- **Test:** `tests/integration/test_nested_scans.py` counts the repetitions.
