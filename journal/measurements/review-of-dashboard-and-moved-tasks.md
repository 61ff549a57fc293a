# Review of the dashboard, `return_exceptions` and moved tasks

## Found and fixed

| Bug | Evidence |
| --- | --- |
| Consecutive faults share a launch index, so the dashboard showed the line and time of the last for all of them | Two failing calls of `ro.map` |
| Progress counted stages that had been fused away, so a launch of arithmetic ended at, for example, 8/16 tasks | 132 retirements in the simulator had a wrong total. None has now |
| After a new epoch, progress forgot the calls of finished passes | 21/64 instead of 61/64 |
| The note of an error in a library's launch named only the library's line | xclim. The note now adds "Called from". `Fault.filename` is unchanged |
| The crash of a call with side effects waited for later items on two other hosts | [The bug's entry](../bugs/killed-executors-blame-the-task.md) |

## Tried without a finding

- **Numbers**, in a Jupyter kernel with Chromium: stored and read bytes and the count of launches were exact. Wall time was 10.11 s for a cell of 10.12 s
  with a node loss. Executor time was 6.06 s for 20 sleeps of 0.3 s, and 3.33 s for 160 of 0.02 s.
- **The history on the I/O thread:** it was attached to the simulator's driver in every scenario. 8,998 events raised nothing, and in 5,323 no summary was counted twice.
  100,000 launches beside a polling client took the kernel from 154 to 155 MiB. Runahead had 60 hits with and without the page.
- **The server:** markup in a variable name, a cell and a message stayed text in the page and the report. Requests without the token got 403. The port could be used again after `close`, and deleted arrays were freed.
- **`return_exceptions`:** unpicklable, huge and grouped exceptions, `KeyboardInterrupt`, `SystemExit`, crashes, effects, generators, Ctrl-C and a node loss.
- **Killed executors**, on 3 hosts and on 2 hosts of 2 nodes, by a setup function and by a thread: groupby and rolling, shuffles, partial writes, `to_zarr`, `to_netcdf`, side effects
  with a failure or a cancellation, results of 60 MiB, retries, loops, arrays above the memory limit, digests of an HTTP source, and a node loss. Every value was right.
  Node memory returned to 0 at `close`, once only with the next client.

## Left

- A host that keeps killing its transfer processes too can fail a launch with `NodeLostError`, or with `ExecutorCrashError` after 12 attempts: results of moved tasks cannot reach it.
- A call with side effects that receives SIGKILL still waits for a free executor on the other host.
- Writing files counts as computing, as the guide says.

## Changed tests

- `test_third_crash_is_a_fault`: as strict as before. It requires a grant after the first crash, no fault after the second, and the same fault after the third.
- `test_scenario`: unchanged for the old scenarios. The new one starts no epoch, and must move 20 tasks instead.
