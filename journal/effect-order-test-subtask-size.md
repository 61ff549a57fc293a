# Two tests that failed now and then

**`test_returning_node_repeats_no_finished_tile`** failed in 2 of 16 runs on a loaded host. Its function travelled with the source
of the test module, so its first import counted as the setup time of every subtask. From 0.2 s on, a subtask got two tiles.
The test's waiting tile is killed when its shard moves, and the finished tile of the same subtask then ran again, as any unfinished
task does. The function is now self-contained, so each subtask has one tile. Workload, faults and assertion are the same.

The estimate of the setup time still includes imports, and never falls below half of a one-tile subtask. Limiting subtasks with
effects to one tile was rejected: a function with a large payload would be loaded again for each tile.

**`test_interrupt_leaves_no_lock_acquired`** injected its interrupt into the callback of an unrelated `WeakSet`, which a garbage
collection had called. Python ignores that exception, so the test ended early. It now disables the collector during the injection.
