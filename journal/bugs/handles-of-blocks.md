# Five faults of `deferred(wait=False)`

- **Found by:** a reading of the handles against their promises, repeated on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A bypassing read showed an assignment that the block's error then undid | A copy remembered its source, and a later assignment of the same expression made that valid again | Each later write forgets the source |
| `result()` reported success after another coroutine had caught the error | The body was identified by its thread | By its thread and its context. A first fix used the task, and so repeated an error that the body had caught inside `asyncio.gather` |
| `cancel()` waited for the block, and kept its writes | A rollback that the body had caught lowered the launch indices below the block's first | The rollback lowers that too |
| `result(timeout)` of a finished block waited for another thread's wait | It took the session's lock without need | It waits for a busy lock only to show output, and at most until its timeout |
| A large earlier write did not commit for 5 minutes while a block ran | The client counted as idle only with an empty window | Also if it waits for nothing but has a running block |

- **Cost:** A background copy can now run beside such a block.
- **Tests:** The last five of `tests/integration/test_deferred_handles.py`.
