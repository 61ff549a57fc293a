# Random programs on data that does not fit

Each seed is a program of 4 to 10 random statements, whose results are compared with NumPy. It runs on 2 to 4 nodes of 112 or 132 MiB, mostly without a disk,
on data of 0.25 to 3.2 times the capacity. Blocks take 3% to 12% of a node. The host had a load of 30 to 60 on 32 cores. No result was wrong.

| Code | Seeds | Finished | Refused assignment | A commit filled a node | A task or a buffer filled a node | Other refusal | Stopped |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before the fixes of assignments and uneven results | 176, from 71000 and, with more operations, from 72000 | 147 | 2 | 8 | 14 | 4 | 1 |
