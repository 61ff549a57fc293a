# Last attempts at the expected failures before release 0.5

## A rechunk in a loop filled a node (fixed)

- **Symptom:** Without a disk, `x = x.rechunk(...)` of a stored array of 36% to 50% of the capacity raised `ClusterMemoryError`. A larger array
  worked, because it stays an expression.
- **Cause:** The decision to store compared totals. The capacity leaves 10% for uneven blocks, and a node that has one large block more than
  the others in both the input and the result exceeds that.
- **Fix:** A rechunk of over an eighth of the free capacity counts the bytes of its input and its result on each node. If one would be full, it waits
  for the retirement that frees dead versions, counts again, and otherwise stays an expression. That changes speed, and no value.
  Waiting for a commit instead [failed programs that had worked](../measurements/review-of-last-value-fixes.md).
- **Result:** Eight rechunks on eight nodes of 256 MiB, with 12 sizes from 10% to 60% and 5 to 200 tiles: 24 of 60 loops failed, and now none.
- **Failed attempt:** A reserve of 5% of a node. With blocks of 15% of a node, a loop that had passed then failed with 32 MB free for a block
  of 25 MB, in holes that compaction did not join. The reserve is now at least one block.
- **Left:** Other launches have no such fallback, so one whose blocks overfill a node still raises before the cluster is full.
- **Test:** `test_rechunk_in_a_loop_does_not_fill_a_node_with_large_blocks` in `tests/integration/test_shuffle_plans.py`.

## A scan above a Graph had cells of three elements (fixed)

[Three earlier attempts](slow-nested-scans.md) changed the cells or the estimate of work. But a scan that is the only new kernel gains nothing from being a step.
Only its operand is now folded, which keeps the description small, and the scan keeps its carries. This applies where it would have had over 128 cells along its axis.

Eighteen loops of ten lines on two nodes of 2 MB: six programs and three shapes, single runs on a loaded host, stopped after 20 s. Every finished loop equalled NumPy.

| Variant | Finished | Refused | Stopped |
| --- | --- | --- | --- |
| Before | 9 | 5 | 4 |
| A scan at the root stays outside (chosen) | 12 | 4 | 2 |
| So does every scan with short cells | 12 | 1 | 5 |

**Left:** `x = x - cumsum(x, axis)` with alternating axes still nests graphs. Both stopped loops are of that kind, and were stopped before too.

## A chain of misaligned functions nested graphs (fixed up to a size)

In `x = map_blocks(f, x, x[::-1])` with unequal chunks, each line needs one more tile of every earlier line, so the cell of one `Graph` exceeded the limit of a task.
The fallback, a `Graph` per line, was worse in both respects: each level holds its operands while the next one runs. The single `Graph` is now kept if its largest
region has at most one cell per step, and at most eight times the limit. Tiles of 4.5 MB on two nodes of 128 MiB, single runs:

| Lines | 5 | 6 | 8 | 10 |
| --- | --- | --- | --- | --- |
| Nested: runs of a function, and an executor's private MiB | 1,728, 123 | 10,569, 186 | Stopped after 100 s | |
| One `Graph` | 1,728, 123 | 3,327, 149 | 8,707, 188 | 17,541, 222 |

**Left:** The memory grows by four tiles per line, and the node does not reserve it. Above the bound the old forms return, so that admission can refuse the chain.

## A finished coroutine had caught a rollback's error (fixed for `asyncio.to_thread`)

The frame of a finished coroutine is on no stack. But the traceback has the frame of `asyncio.to_thread`, whose variable names the event loop, and the rollback now records
the event loop of each thread that has lost a write. That thread counts as notified only if the outermost frame is a coroutine that has returned. An ignored task, a handler in
the worker and a handler in another event loop still give it the error, which the `ContextVar` of [the earlier attempt](../decisions/repeated-thread-errors.md) did not.

**Left:** `loop.run_in_executor` leaves no such frame, so its error can still arrive twice.

## A worker returns a rollback's error as a value (open)

The remaining idea was to count the main thread as notified if it waits in `Future.result()` for a job whose result is the error. It was not built, because of a counterexample:
`test_main_thread_gets_an_error_that_it_has_ignored_as_a_result` must raise, and differs from the expected failure only by an `isinstance` of the result, which calls no code
of the exception. Any rule that passes one fails the other, and would then lose a write silently.

## A function with effects fills its cache for each tile (open)

[The earlier attempt](subtasks-with-effects.md) kept the loaded function between subtasks, and lost its initializer's change to `os.environ`. This prototype kept it only after a
task that had changed none of the variables, `sys.path`, the directory, the open descriptors, the set of context variables, the library options and the global generators.

| The cached function also | Slow calls for 12 tiles | Sum, which must be 24 |
| --- | --- | --- |
| Does nothing | 2 | 24 |
| Sets a variable of the environment | 12 | 24 |
| Sets the precision of `decimal` | 2 | 14 |
| Calls `np.seterr` | 2 | 14 |
| Adds a filter of warnings | 2 | 14 |

It was dropped: each kind of state that the end of a task restores needs a detector, and a missing one gives a wrong value. Longer subtasks would repeat finished effects after a move of shards.
A safe design has to keep the task itself running and report each finished tile, which changes the protocol between node and executor. `register_setup` avoids the cost.

## Scratch on an object store exceeds `memory_limit` (open)

A node of 256 MiB with two executors and almost no data. MiB of proportional private memory:

| Scratch | Executor | Writer | Reader | Peak of the node |
| --- | --- | --- | --- | --- |
| A directory | 17 | 29 | None | 109 |
| S3 | 32 | 62 | 65 | 340 |
| S3, with `preload=["s3fs"]` | 28 | 39 | 41 | 237 |

- Preloading s3fs whenever the client has imported it would pass the test, but only because the test imports it before it starts the cluster, and has an empty arena. It was not made the default.
- Counting these processes in the budget of temporaries was not built. A task takes the slot of its block, so every slot gets its processes even if one task runs at a time.
  Such nodes would be slower and no smaller.
- What remains is one reader for each node, or a smaller arena once a client has such a scratch.
