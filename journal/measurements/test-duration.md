# The duration of `make test`

## Problem

`make test` should take under 10 minutes on two cores, set-up included. At 2,260 tests it used 2,450 CPU-seconds on a loaded
host, plus about 100 for the installation.

| Part | CPU s |
| --- | --- |
| 21 recorded histories under faults | 407 |
| The whole-system simulator | 325 |
| The manual's examples | 129 |
| Everything else, in 100 files of at most 98 | 1,590 |

Profiles showed no single waste. Imports were 57% of the manual's examples and about 30% of a history, because each starts
interpreters and a cluster.

## Changes in 0.2

The sampling below was replaced in 0.3; see the last section.

| Change | Gain |
| --- | --- |
| Below 8 cores, run every n-th case of the tests whose cases are seeds or samples (`tests/sampling.py`) | About 1,200 CPU s |
| `connect` no longer imports Dask and flox merely because they are installed | Over 1 s per client process |
| No garbage collection while the launcher imports | About 0.5 of 3 s per cluster |
| `pip --no-compile`, and moto's S3 extra instead of all of its services | Not measured separately |

On two cores of a lightly loaded host, a fresh clone then took 623 s, of which 83 s were set-up. Six sampling steps were raised
afterwards, for an estimated 35 s.

Shorter fault schedules and fewer assertions were not options: a case that runs is unchanged, and `make test-all` runs them all.
Sharing one cluster among the fault tests was rejected, because each leaves quarantines and lost blocks behind. uv would install
faster than pip, but ignores pip's configuration, which is how sites point to their mirror.

## What the release checks found

| Check | Defect |
| --- | --- |
| Python 3.15 | `RLock.__exit__` requires three arguments, so the callback that unlocks an interrupted launch raised, and the lock leaked |
| Python 3.14 and later | Slices are code constants, which `marshal` version 2 refuses: a user function with `tile[:, :2]` failed |
| A wheel on 3.15 | h5py has no wheel there, so the installation failed |
| The lowest versions | Before uvloop 0.23, a reset connection failed its link instead of resuming |

## 0.3: the same cases everywhere

Sampling by core count dropped distinct cases, such as fault schedules and pages of the manual, on exactly the machines where nobody
looked. `make test` now leaves out only tests marked `long`, and `make test-all` runs everything.

Enabling the 28 other schedules and two planted bugs of the audit showed two faults of the harness and none of the system:

- A round of `single_failures` injected nothing if the runahead fork ended between the look-up and the kill. It now kills an executor.
- One planted bug is detected as a lost array (P4), a label that the test did not accept.

A third failure looked like a hang of `connect`. The checkout had changed between the start of the cluster and the client's import.

## The soak's growth

Nodes and the driver gained 3 to 4 MB in 30 minutes. `tracemalloc` over two periods of 30 cycles shows that both are bounded buffers that
fill slowly. The driver gains 2.3 MB per period for its timeline, which keeps 10,000 launches and gets about 3,850 per period. A node
gains 0.9 MB in the first period and 0.18 MB in the second, for the `lru_cache`s of grids and the decoded stages that they hold.

## 0.3: after fusion, the cache and object stores

`make test` took 586 s at 9420b86, and then grew by about 380 tests. The aim was 480 s. The CPU time of each test's process tree summed to
1,350 s over 2,879 tests (6 workers on a loaded 32-core host). The median set-up of a test with a client was 90 ms.

| Change | Evidence | Gain |
| --- | --- | --- |
| `connect` caches the signatures of its 230 Dask replacements, and calls `id`, which runs audit hooks, only on functions | Patching xarray was 19% of the samples in the workers' main threads | Not measured separately |
| Collected tests and imported modules are frozen for the garbage collector | A full collection took 0.47 s | Not measured separately |
| The map from packages to distributions is read from `RECORD` as text | It is rebuilt after each change of `site-packages` | 0.19 to 0.07 s each |
| About 330 repeated or slow cases are `long` | Their durations | Most of the total |

`@pytest.mark.long_except(pattern, ...)` keeps the cases with those ids in `make test`, and fails the collection if a pattern matches none.
Not tried: more workers than cores, which would overlap waits but add load to the fault tests, and patching xarray once for all tests,
which would make their reference results depend on the patches.

A fresh clone of 8c053b8 ran `taskset -c 20,21 make test` once, with 2,613 tests. **It took 640 s, so neither 480 s nor 10 minutes is confirmed.**

| Part | Figure |
| --- | --- |
| Load average of the 32-core host | 27 to 61, mean 44 |
| Set-up | About 80 s |
| pytest | 555 s, in which one worker waited 60 s for a test that failed |
| CPU time of the run | 1,020 s, or 510 s for each core |
| CPU time of other programs on the two cores | 190 s |

Thirteen more cases were moved afterwards. The next steps are a run on an idle host, and the start of a cluster, which costs about 1.5 CPU
seconds, mostly for imports.

The runs found three defects:

| Symptom | Cause |
| --- | --- |
| `MetadataNotFound` from launches, only after Dask was imported | `importlib_metadata` raises for a `dist-info` directory without `METADATA`. Such a directory is now ignored |
| A package found a subclass without attributes, in some runs | cloudpickle creates an empty class on each load, which stays in `__subclasses__()` until a collection. A class that is alive is now looked up first |
| The drain test lost no array | The repair finished between its two kills. It now kills both nodes at once |
