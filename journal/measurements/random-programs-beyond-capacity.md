# Random programs on data that does not fit

Each seed is a program of 4 to 10 random statements, whose results are compared with NumPy. It runs on 2 to 4 nodes of 112 or 132 MiB, mostly without a disk,
on data of 0.25 to 3.2 times the capacity. Blocks take 3% to 12% of a node. The host had a load of 30 to 60 on 32 cores. No result was wrong.

| Code | Seeds | Finished | Refused assignment | A commit filled a node | A task or a buffer filled a node | Other refusal | Stopped |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before the fixes of assignments and uneven results | 176, from 71000 and, with more operations, from 72000 | 147 | 2 | 8 | 14 | 4 | 1 |
| After them | 37, from 75000 and, with more operations, from 76000 | 32 | 0 | 0 | 3 | 0 | 2 |
| And with the estimate of the largest block | 18, from 79000 | 16 | 0 | 0 | 2 | 0 | 0 |
| The same, always with scratch and more operations | 16, from 78000 | 15 | 0 | 0 | 1 | 0 | 0 |
| The same, with scratch and faults | 14, from 77000 | 13 | 0 | 1, after a join | 0 | 0 | 0 |

The later samples are too small to show a lower rate of failures in total. Of the ten seeds with a refused assignment or a full commit, each passed when it was run again.

- **A task or a buffer fills a node** is [open](../bugs/uneven-results-fill-a-node.md).
- **Other refusals:** two reductions on a cluster that optional results had filled to 98%, and two chains that would repeat their work over 1,000 times.
- **Stopped** means after 100 s. Seed 74013, of a trial run, finished in 84 s. Seed 73015 still ran after 400 s, with all executors busy: two stencils on three
  unstored functions have no buffer that fits, so each tile decodes the file. Seed 72063 spends minutes planning such a chain in the client. Seeds 74000, 75020 and 76000 were not examined.
