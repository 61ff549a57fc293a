# Review of cached rechunks

The mechanism is in [cached-rechunks.md](../decisions/cached-rechunks.md). The machine had a load of 25 to 80 on 32 cores.

## Random programs

`python -m tests.random_rechunk_programs` compares programs of 8 statements with NumPy, at capacities of 0.34 to 2.7 times the
archive, in both modes, with and without runahead. About 380 programs ran, a third of them while nodes and executors were killed
and nodes joined and drained. None had a wrong value, a hang or a missing error. About 3% raised `ClusterMemoryError`: for a
buffer as large as the least capacity, which release 0.4 refused for one of two such seeds, or beside a published copy that took most of the capacity.

## Bugs

| Bug | Cause | Fix |
| --- | --- | --- |
| A result that release 0.4 stored raised `RecomputationError` after an eviction, if its function read a file that was later rewritten, or used a clock or random numbers in a few tiles | Such results were only cached, and each executor checks only one tile twice | A function that names a file operation, a clock or random numbers has its result stored, as before. The test is static, so a library that draws numbers for a few tiles can still pass it, and then raises after an eviction |
| `map_overlap` with periodic longitudes on 14,400 blocks raised `NodeLostError` | Each release task waited for a whole row, and a node admitted all of them between two heartbeats | A task waits for its neighbours and the two edges. Release tasks are interleaved with their stage, and at most 2,048 are admitted per tick. It now takes 23 s, as without the periodic boundary |
| `find_failures()` reported `ScratchError` in 2 of 100 runs of one test on two contended cores, and in 0 of 150 otherwise | Not the order of release tasks. A node kept the marker of a slow scratch writer, whose object was then deleted, and the search adopted it | Scratch writers are never adopted. The new test makes them slow |

## The changed lifetime of a result

Writing a result over its source works as in 0.4, with arrays and with xarray. So do `persist()`, `publish` and a durable sync
before the source is removed. Removing the source without one of them loses the result at the next eviction, with
`SourceChangedError`, where 0.4 kept it. That is the upgrade step in the changelog. Storing these results again would cost the main job:

| Capacity, as a multiple of the data | Cached: reads, copies replicated | Stored: reads, copies replicated |
| --- | --- | --- |
| 1.7 (memory 5) | 1.0, 0.2 | 3.0, 1.1 |
| 2.7 (memory 8) | 1.0, 0.2 | 1.0, 2.4 |

## Changed tests

| Test | Verdict |
| --- | --- |
| `test_fault_of_a_consumer_can_be_examined_after_an_eviction` | As strict as before. The first function now also hits the cache, and the consumer must still add exactly one hit and recompute no tile |
| `connect_with_capacity` | The same defaults, which a caller may now override |

## Left

- A stage that reverses or permutes an axis still makes each release task wait for a whole row of blocks.
- A run with 100,000 blocks of 4 KB on four nodes had not finished its rechunk after 420 s, so release tasks are measured only up to 14,400 blocks. Planning them took 0.13 s there.
- The costs of a killed node and of memory 2.5 were not examined.
