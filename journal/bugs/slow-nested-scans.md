# A scan of an unstored array of nested scans takes minutes (open)

- **Found by:** the fourth test of the function fixes (`nested_scans_of_large_file_take_minutes`).
- **Symptom:** On nodes of 2 MB, `np.cumsum` of a file expression of 3 MB with three scans and five assignments ran for over 150 s. Reading
  the expression takes 0.5 s.
- **Cause:** A scan inside a `Graph` starts at index 0 for each cell, but the planner counts only the elements that a step returns. If the
  scan reads an operand, a shorter cell seems free, so rows of 6,000 elements get cells of 3 and are scanned 1,000 times. The planner
  also accepts any repetition in order to fit a cell, which gives cells of 4 elements if half a row is just below the limit.
- **Fix:** Only for the second cause. A `Graph` without an inner one that would get over 128 cells along a scan is planned again, with the elements
  before each cell counted, and may take a lane of twice the limit. The short cells had held such a lane too. Ten lines of `x - cumsum(x)` on rows of 125 kB
  were refused, and now take 1 s.
- **Failed attempts:** Counting the elements before a scan's region, and keeping a tree above a repetition of 64, brought the program
  to 2 s. It was undone: loops of scans that admission refuses in a second then ran for minutes instead
  (`scans_along_two_axes_hang`, `scans_with_roll_take_minutes`). `describe_excess_work` does not count the steps inside a `Graph`, so
  it probably has to change too.
- **Second attempt, also undone:** The same cells, and `describe_excess_work` counted each step of a `Graph`, in the work and in the
  distinct elements. Fifteen loops of ten lines ran on two nodes of 2 MB (five programs, three shapes, single runs, loaded, stopped after 25 s):

  | Variant | Finished | Refused | Stopped |
  | --- | --- | --- | --- |
  | Unchanged | 5 | 10, within 15 s | 0 |
  | New cells, counted steps, and a tree above a repetition of 64 | 6 | 6, within 19 s | 3 |
  | The same without the tree | 6 | 7, within 23 s | 2 |

  The last variant fixes the first of the two tests. But scans along alternating axes then stay below the limit of 1,000 repetitions for
  more lines, and each line is slower. No bound separates the two kinds. The repetition ends only if an intermediate result can be stored
  outside the cluster.
- **Third attempt:** Fifteen such loops, stopped after 20 s. Unchanged, 8 finished and 7 were refused. Counting the elements before every cell made 12 finish
  and 3 stop. Doing so only without an inner `Graph` made 10 finish and none stop, but `test_repeated_work_in_tiny_regions_is_refused` failed after 97 s.
- **Fourth attempt:** [A scan at the root stays outside the `Graph`](last-attempts-on-stops.md), which fixes the first cause. Loops along alternating axes remain slow.
- **Cost:** None.
- **Test:** `tests/known_issues/test_nested_scans.py` counts the repetitions, and has one expected failure.
