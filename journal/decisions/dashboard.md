# The dashboard is a thread of the client that works on request

## Problem

During a long cell a user had one line of progress. It named a library's file, and counted uploads: `ro.map` over 10 items showed "16/20 tasks".
Nothing said which line took the time, or which variable the memory.

## Where it runs

| Option | Result |
| --- | --- |
| A process beside `reorder metrics`, to which the driver sends summaries | The first design, not built. Every client would pay for summaries that nobody reads, and source lines and variable names exist only in the client |
| **A thread of the client, started by the first access of the link** | Chosen. It stalls while a C extension of the user holds the GIL, as the driver does |

The I/O thread copies its state in one posted call, and the server's thread does the rest. The nodes' metrics come from the leader's status, which a background
request fetches: a blocking request with a short timeout would never succeed against a slow leader. A new connection for each costs 5 ms, so none is kept.

The token is a path segment. Jupyter uses `?token=` itself, and relative URLs keep a path. The page uses no plotting library: bars are `div`s, and the report is the
same file with the summary inlined.

## Time by line

- Executors time reads, imports and copies of blocks. Times travel by stage index in `LaunchSummary`, because one batch has many lines. A report for every stage would cost
  the driver in a loop of tiny launches, so a node adds times below 2 ms to its next task.
- The wait from a task's admission to its inputs is no measure of transfer: it includes the producer's time, and 64 tasks per executor wait at once. The node
  counts idle executors while a data connection receives an input.
- The first version added an entry at its commit. A failure or an epoch resets summaries before that, so a long failed launch would have shown no time. The history now
  sees each retirement, failure and view before it takes effect.
- The first version gave each line the span of its batch: six lines of the main job showed "997 ms" each. They now divide it by executor time, which is an apportionment.
- The first estimate of the time left was 30 s for about 6 s, because half of the time so far was the import of SciPy. Imports are now left out.

## Names

`list_arrays` reads `f_locals`, which before Python 3.13 leaves a snapshot that keeps arrays alive, and its loop holds references across thread switches. From another thread,
either would delay a drop. `dashboard/variables.py` searches only the global namespace, with pipelines of built-in iterators that do not release the GIL. The arrays of a
function's variables are listed by their creating line, whose text usually has the name.

`Origin.program_line` is a second field, because warning filters, argument capture and loop prediction need the library's frame. A trial with xclim showed that
generated wrappers (`<boltons.funcutils...>`) must be skipped too.

## Cost

The main job with shape (240, 361, 720) on 4 nodes of 2 executors. Each series has 12 runs of each kind in alternation, and one page polls every second. The 32 cores had a load of 50 to 68,
so the wall times cannot resolve 2%.

| Median (range) | Closed | Open |
| --- | --- | --- |
| Wall time, first series | 3.14 s (2.37 to 4.84) | 3.18 s (2.52 to 5.36) |
| Wall time, second series | 5.20 s (2.85 to 6.88) | 5.11 s (2.75 to 5.95) |
| CPU time of the client | 0.49 s, 0.58 s | 0.53 s, 0.65 s |
| CPU time of the cluster | 9.2 s, 11.4 s | 9.0 s, 11.1 s |
| Runahead hits, in every run | 17 | 17 |

| Figure | Value |
| --- | --- |
| CPU time of an open page, in the client | 13 to 21 ms a second |
| With a synthetic status of 600 nodes | 5 ms to decode it, and 12 ms to build a summary of 133 kB. No real cluster of that size was tried |
| From the end of a task to a poll that shows it, over 21 tasks | Median 0.43 s, at most 1.0 s |
| Without the page: imports; the history, per entry; a node, per task | 2 ms; 4 µs, or 0.7% of the client's CPU time in a loop of tiny launches; 0.4 µs for the sum of times |
| The list of 20,000 arrays | 0.15 s. It is cached for 100 times its cost, and the other panels are not |
