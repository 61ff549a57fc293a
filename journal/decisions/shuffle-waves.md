# A shuffle among many nodes, in waves

## Problem

On 466 machines of one core, reading and shuffling 188 GB took 42 s. The first explanation was that idle cores wait for peers, which wait for the
store. The nodes' activity logs show two phases in sequence instead. Seconds are since the start of the job, and the other columns are means over the machines.

| Seconds | Reading | Cores busy | MB/s received | What happens |
| --- | --- | --- | --- | --- |
| 8 to 18 | 97% | 48% | 15 | The reads, and the first step among about 9 neighbors |
| 18 to 28 | 47% | 40% | 12 | The readers finish, and no intermediate block is complete |
| 28 to 38 | 8% | 69% | 13 | The second step, with new connections to 64 peers |
| 38 to 48 | 1% | 28% | 4 | Its tail |

Each node read a consecutive range of time. An intermediate block needs the whole ranges of 9 nodes, so none existed before all of those had finished.

## Decision

The blocks of the file and the intermediate blocks have a periodic placement. Executor i reads block i of each wave. A *row* of consecutive executors
holds one range of time per wave, and divides it by space. Each intermediate block then goes to the final blocks, which fetch from one executor of each row.
For 467 executors, a row has 50 and there are 9 rows. The number of peers is as before, and the many connections are now opened during the first reads.

The lengths of the rows are searched near the geometric mean, so that they use nearly all executors and have blocks of equal size.
A shuffle keeps the former plan if the busiest executor would get 1.2 times its share, with fewer than three waves, if it spills, and with at most 128 nodes.

| Option | Verdict |
| --- | --- |
| One step that stays on each node, as with few nodes | The other needs every peer. That broke links on [600 machines](../measurements/separate-machines.md) |
| One version and two stages per wave | The last stage would read a concatenation, whose parts cannot arrive in its output block |
| A placement that lists its blocks | It grows with the array |
| A period in the placement | Chosen. Only temporaries have one, so no stored format changes |
