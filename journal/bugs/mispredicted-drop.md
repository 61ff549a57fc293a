# A mispredicted drop made a result depend on its source

**Symptom.** `x = f(archive)` belonged in scratch or on the disks, and the fork saw the next lines drop it. The program kept it, as after Ctrl-C.
Once the archive was overwritten or deleted, reading `x` raised, even after `sync()`.

| Code | Failures among the 21 cases of `tests/integration/test_mispredicted_drops.py` |
| --- | --- |
| Release 0.4 | Not run. It has no scratch, and a fork never decides whether a result is stored |
| 49ff846a | 4: interrupted loops with scratch, and an unstored input that reads a file |
| With 1277812f and 0b531e3d | 14: also on disks, before a reduction, and at the end of a loop |
| Now | 0 |

| Option | Assessment |
| --- | --- |
| Store the result when the prediction proves wrong | Unsound. The program can change the source before it calls the runtime again, and so can another process |
| Revert both commits | Leaves the 4 older cases, and the main job writes every step of its filter to the disks |
| Forward a result only if it depends on stored arrays and scratch alone | Chosen. The runtime keeps those for as long as the expression lives. Fused chains have the same rule |

**Cost.** With scratch, `f(archive).mean()` writes its result again, as at 49ff846a. A chain that starts at a file stores its first result as well as its last.
The main job's filter reads a stored array, and is forwarded as before. Multiples of the data, from single runs of `benchmarks.beyond_memory` with
`--memory 0.5 --steps 400 --tile-bytes 24000000 --cores 4`:

| Version | Scratch, read + written: before | After | Disks, dirtied: before | After |
| --- | --- | --- | --- | --- |
| Array | 7.59, 7.85, 7.86 | 7.87, 7.71, 7.98 | 6.81 | 6.94 |
| xarray | 6.32 | 6.32 | 8.05 | 8.02 |

**What remains.** A mispredicted result is computed again for each consumer. That raises `RecomputationError` if a library varies in a few tiles
and the function names no clock or random numbers. This is a known issue.
