# Values that were assigned to a large array were lost with their file

**Found by.** a test of assignments that do not fit.

**Symptom.** A stored array took 58% of the capacity. Small values from a file were assigned to it after 128 other assignments, after `x += 1`, by a mask or at over 1,024 points.
Removing the file made the array unreadable. The second `x[points] += 1` made a read take over 60 s.

**Cause.** An array that is streamed, or in scratch, counted as a file. The kernels of masks and points kept their value as an expression, which each region evaluated whole.

**Fix.** The value is stored if the array reads no user's file. The value of such a kernel is also stored if it reads an earlier kernel. Six increments now take 3 to 7 s each.

**Failed attempts.** Storing only values of at most one block left larger ones exponential.

**Cost.** The capacity of those values. One that is too large to store still makes the array depend on its file. Later values from other files are stored if the array has a stored operand of its size.

**Open.** A constant array that does not fit stores no values from files until it has a stored patch, and then stores them until the cluster is full. Storing them from the first
was tried: 240 assigned maps of a 126 MB `zeros` then filled the cluster with 51 MB, and `mean`, `persist` and `asarray` were refused, which all pass with lazy patches.
There was no time to test a limit on their sum. `tests/known_issues/test_assignment_to_constant.py` shows both.

**Test.** `tests/integration/test_assigned_values.py`.
