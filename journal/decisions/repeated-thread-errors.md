# A rollback's error can still arrive twice

## Problem

A `ClusterError` must reach each thread that has lost a write. `tests/known_issues/test_shared_rollbacks.py` had three programs
that get it a second time: a worker returns it as a value, a pool's next job gets it, and a coroutine catches it and ends.

## Attempts

Each was prototyped, and run against those three and the 22 tests of `tests/simulation/test_thread_rollbacks.py`.

| Rule | Fixes | Breaks |
| --- | --- | --- |
| Once per thread, without inspecting frames | None | 6 tests. An error from `Future.result()`, the ordinary case, arrives twice |
| The main thread counts as notified by any other | The value and the coroutine | 11 tests. The main thread silently loses writes |
| A `ContextVar` identifies the thread, so `asyncio.to_thread` counts as its caller | The coroutine | None of them, but a write is silently lost if the function in `to_thread` handles the error itself |
| The record names the `ThreadPoolExecutor` job, and passes to the main thread when that ends | The next job | Nothing |

## Decision

Only the last rule is kept. The driver gets the same calls from the same threads whether a worker returns the error or
discards it, and in the second case the main thread must raise. A second error costs a retry, and a missing one loses a write.
