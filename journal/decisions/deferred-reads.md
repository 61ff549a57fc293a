# A function that can read a file waits at its line

**Problem.** A deferred task compared the change time of each file that it read with the time of its line. That needs three clocks to agree. A late file
server gave a wrong value, a late node a false error, and a directory that the task also wrote could not be checked. Signatures, reports of skew
and delays had been added around it.

| Option | Result |
| --- | --- |
| Defer only functions that `purity.py` proves stateless | No guess, but a function that prints or calls SciPy would lose deferred mode, and the documented loop that waits for a file would never end |
| Learn from earlier launches, or from the first tile | Another tile can take another branch, and by then the line has returned |
| Wait in the client before it changes a file | An audit hook misses compiled writers such as netCDF4 |
| Keep signatures for named files, and wait for computed paths | Bytecode does not tell the two apart |
| **Defer a closed list of modules unless the code names a file operation, and raise at any read after the return** | Chosen |

The listed modules use files through Python, so an executor sees their reads. A wrong "may read" costs the speed of precise mode, with runahead. A wrong
"reads nothing" raises `SourceChangedError` whether or not the file has changed, so it shows on the first run. It needs a name that the bytecode hides, as in
`np.__getattribute__("loadtxt")`. A `stat` by a listed library does not raise, because libraries examine their own surroundings.

`file_times.py`, the skew reports of the nodes and the delays of the driver are deleted. Two comparisons of a node's clock with a change time remain in
`cached_files.py`: a file that changed just before a task replaces an executor that may have cached it, and prevents the reuse of that task.
The signature of a file that Python opens is taken before the read, so a change during the task is found whatever the clocks. Skew still hides a second
change within one tick of the file's timestamp, and a change during the task of a path that only compiled code uses.

## Changed tests

| Test | Change |
| --- | --- |
| The computed path and the directory in `test_function_state.py` | Stricter: they no longer accept `SourceChangedError` |
| `test_clock_skew.py` | It shifts the client's `time.time`, since the dispatcher no longer reads a clock |
| `test_late_node_clock.py`, and the tests of skew, links and a launch's own files in `test_function_files.py` and `test_executor_tasks.py` | Deleted with the mechanism, or now require the value of the line |
| `test_effect_leases.py`, `test_effect_order.py` | They need a task that runs after its line. It now counts attempts by creating files exclusively instead of reading them. Faults, timing and assertions are unchanged |
| The simulator, `test_processes_that_a_task_has_started_end_with_it`, `test_a_function_of_a_package_is_not_fused` | They add their module to `DEFERRED_PACKAGES` |
| The audit | A function that reads a changing file may no longer raise. Its planted bug also skips the wait |
