# Analyses of 35,000 and 350,000 maps

`python -m benchmarks.map_counts`: 4 nodes of 1 GiB with one executor each, and hourly maps of 16 x 16, of which 8 form a block, as at full size. Every result equals
plain xarray. The target is at most 12 times the CPU time and memory of any process, with nodes inside `memory_limit`.

The machine of 32 cores was shared, with a load average of 40 to 90 that changed between runs. Repeated runs differ by up to 1.3 times, so ratios
between 10 and 16 do not tell linear from slightly worse. Each cell is CPU-seconds of all processes of that kind, for few and for many maps. Each row is one run.

| Analysis | Client | Nodes | Executors | Worst ratio of CPU time | Largest node, MiB | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Anomaly by day of year | 1.9, 3.5 | 0.3, 8.9 | 8.6, 79 | 33, nodes | 114 | Missed |
| Its interpolation | 2.8, 4.7 | 0.3, 8.5 | 7.0, 102 | 30, nodes | 115 | Missed |
| Calendar conversion | 2.1, 5.3 | 0.3, 0.5 | 5.2, 48 | 9.3 | 83 | Met |
| Selection of noon | 1.9, 2.0 | 0.2, 0.2 | 1.1, 12 | 10.3 | 73 | Met |
| Rolling mean | 2.3, 3.2 | 6.3, 77 | 8.9, 90 | 12.2, nodes | 428 | Missed |
| Monthly quantile | 2.6, 7.5 | 61, 855 | 39, 529 | 16, coordinators; 14, nodes | 454 | Missed |
| Stored reduction | 2.5, 3.2 | 3.1, 33 | 5.4, 46 | 10.7 | 418 | Met |
| The same, again | 1.9, 3.2 | 3.0, 36 | 4.8, 59 | 12.5, executors | 417 | Missed |
| Mask | 2.7, 8.8 | 9.9, 101 | 12, 126 | 10.4 | 653 | Met |
| The same, again | 2.9, 8.7 | 8.0, 97 | 14, 118 | 12.1, nodes | 618 | Missed |
| 1,000 and 10,000 repairs with one map | 2.8, 8.3 | 1.9, 29 | 5.1, 64 | 14.9, nodes | 124 | Missed |
| The same with maps of 8 x 16 | 2.6, 11 | 4.5, 43 | 8.7, 86 | 9.8 | 128 | Met |
| Repairs with new maps | 4.0, 15 | 3.0, 32 | 7.7, 74 | 10.7 | 133 | Met |
| Repairs with the mean of the neighbors | 4.0, 21 | 2.7, 21 | 8.6, 69 | 8.0 | 159 | Met |
| Repairs of a stored array (8 x 16) | 35 | 109 | 6.5 | Not run with many maps | 65 | [Missed](../bugs/loops-over-large-arrays.md) |

No process grew by more than 2.9 times, and every node stayed inside its limit. The quantile takes 11 million pairs of a block and a task, at 0.08 ms of the nodes each.

The two anomalies miss because their plan changes. With few maps, 16 tasks hold whole groups, and the nodes have almost nothing to do. With many, 15,000 partial states are stored and merged.

## What the benchmark found

| Find | Before | After |
| --- | --- | --- |
| [Each merging task read every state](../bugs/tasks-read-every-block.md), in the anomaly | Nodes 33 s, executors 239 s | 8.9 s and 79 s |
| [A cache kept the cells of each task](../bugs/tasks-decode-long-grids.md), in the quantile | A node of 1,190 MiB | 454 MiB |
| With maps of 8 x 16, a climatology is expanded and stored from 65,536 maps on | Nodes 177 s for the interpolation | Not changed. Maps of 256 elements or more do not take that path, so the benchmark now uses those |

The caches of long grids cost nothing measurable: 150 small steps in the simulator took 0.56, 0.65 and 0.75 CPU-seconds before, and 0.59, 0.62 and 0.75 after.
