# `dask.delayed` lost writes and changed values on the nodes

**Found by.** Programs that compare a graph's effects with those under Dask's threads.

**Symptom.** With a client connected, writes to a returned memmap or file vanished, and a returned `TemporaryDirectory` was deleted. Changes of
an encoding, of pandas' metadata and of globals behind a wrapper were dropped. A seeded program gave other numbers, and two consumers got different
values of one call. Memmap arguments, shared results of 1 GB and values that cannot be unpickled raised.

**Cause.** Graphs ran on copies by default, and a detector had to find every difference.

**Fix.** Dask's own scheduler is the default, and `scheduler="reorder"` works on copies ([the decision](../decisions/delayed-graphs.md)).
A writable memmap, an open file or a `TemporaryDirectory` is refused in an item or a result of `ro.map`, and so in such a graph.

**Failed attempts.** None in this round. The decision lists the earlier detectors.

**Cost.** A graph runs on the client's host unless it names the scheduler. Items that only read a writable memmap or an open file must use `mode="r"` or a path.

**Test.** `test_default_scheduler_is_that_of_dask`, `test_file_handle_is_refused_as_an_argument`, `test_file_handle_is_refused_as_a_result`.
