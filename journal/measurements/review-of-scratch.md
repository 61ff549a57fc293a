# Review of compressed scratch, writer slots, shared passes and forwarded chains

NumPy was the oracle of every run.

## Found

**A predicted drop decided a lifetime.** A function's result kept only its digests if a fork saw the program drop it. With scratch that
applied to any function, and on disks to any that did not read files. If the prediction was wrong, as after an interrupt or with an argument that
differs in the fork, the result had to be computed again. A function that drew random numbers in one tile, or read a file that then changed,
raised `RecomputationError` in every consumer, although its result would have fitted. The sample of tiles that run twice missed 4 of 5 such tiles on disks.

Such functions are now stored, by the predicate that the cache already used. Each step of a chain of them is therefore written.
The main job's filter is not among them.

A mispredicted result of a deterministic function also depended on its source. That is [fixed](../bugs/mispredicted-drop.md).

**A page offset of 2**63 or more in a damaged table** raised a `ScratchError` that did not name the object. It now does.

**A node exceeds `memory_limit` if one task of a chain does.** The manual promised a few percent. With tiles of a fifth of 256 MiB, the executor alone peaks
at 304 MiB. This is now a known issue with a test.

## Found nothing

| Test | Size |
| --- | --- |
| Random cells of reductions, xarray groupings, chains and assignments, on scratch or disks, in both modes. Scalars, captured variables, errors and drops differ in the fork. Values, the line of each error, the set of warnings and leftover arrays are compared | 129 seeds, about 490 cells |
| The same with SIGINT and killed nodes at random times. After an interrupt, the state must be that before or after its line | 142 seeds, 188 interrupts |
| 346 MB on two nodes of 256 MiB, while executors that have a scratch object open are killed or paused for 2 s | 13 rounds, 30 faults |
| A full `tmpfs` during a shuffle and during a forwarded chain | `ScratchError` at the first function, with the input intact |
| One, two and three of three nodes killed between a pass and its adoption | 9 runs |
| A client killed in a loop of chains and shared passes, then `recover_arrays` | 14 runs, no array left |
| Ragged tiles of 19 dtypes, with big-endian, padded, long double, string and object ones | Equal values. Two `argmax` calls did not fit the test's capacity |
| Truncated, zeroed and bit-flipped objects | 30 objects, each reported |

The changed assertions of the existing tests are as strict as before. Hosts with different processors, and object stores, were not tested.
