# Closures lost their shared variables

**Found by.** client test.

**Symptom.** Two functions with one `nonlocal` variable each got a copy (`closures_lose_their_shared_nonlocal_variable`).

**Cause.** The contents of each cell were pickled, and not the cell.

**Fix.** Cells keep their identity, also in the key of the pickle cache.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/integration/test_object_graph.py`.
