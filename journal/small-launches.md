# The client's cost of a small launch

The target is 20,000 safe launches per second. Timings on the shared machine varied by a factor of two, so the changes
were compared by the bytecodes that the user's thread executes for one `a += 1.0`, including its share of the batch.

| State | Bytecodes | Python calls |
| --- | --- | --- |
| 7cd7d75 | 2,572 | 91 |
| With storage policies, atomic steps and payload accounting | 3,158 | 129 |
| A cached plan inside the general path (not kept) | 2,545 | 82 |
| A separate path for whole stored arrays (`frontend/aligned.py`) | 1,749 | 53 |

The cost is spread evenly: no function had more than 7% of it. That is why caching the plan alone only undid the
regression, and why the second path skips `Launch`, the scan of expressions and the policies altogether. It shares
admission and the queue with the general path.

## The nodes were next

With the second path, a quiet 32-core machine went from 10,300 to 12,400 launches/s, far less than the bytecodes
predicted. The window was full: a chain of 16 fused additions is one task, and its node and executor spend 1.1 ms on it,
one after the other.

| Stages per fused task | CPU seconds of node and executor for 20,000 launches (loaded machine) |
| --- | --- |
| 16 | 1.2 to 1.5 |
| 32 | 1.2 |
| 64 | 0.9 to 1.0 |
| 128 | 0.9 |

The limit is now 64 stages, with at most 17 stored inputs as before, so that a task's memory does not grow.

## The garbage collector

The log keeps each launch until it commits, so its objects reach the oldest generation, and a full collection takes
130 ms in a process that has imported xarray. That was 10 to 20 microseconds per launch. `Value` and the log records now
consist of untracked structs and tuples, which leaves about one full collection per 20,000 launches.
