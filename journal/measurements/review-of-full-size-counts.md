# Review of the file tables, the sliced planner and the admission limit

## Tests that the three changes touched

| Test | Verdict |
| --- | --- |
| `tests/simulation/replay_bugs.py` | As strict as before: the injected bug only became a generator |
| All others | Additions |

## Bugs

- **No runs for ERA5's layout.** xarray loads a variable of variable-length strings, such as `expver`, when it opens the file.
  The summary took it for a file reader, and its `TypeError` was suppressed. Values were right, but the client handled all 140 files of
  a sample instead of 2. Such values now travel in the summary, with their tiles.
- **Progress showed more reused than finished calls.** It subtracted the buffers of finished passes from the reused tasks, but not
  the resumed buffers of the next pass. Bisection gave 8ddf851c, a change of placement, which only exposed that. Nodes now count reused calls.

## What was tried

| Area | Trial | Result |
| --- | --- | --- |
| Combining | About 850 random openings of 6 to 24 files with lowered thresholds, against xarray with Dask. A third had runs, and 37% raise in xarray too. 19 constructed archives, each combined both ways | No wrong value, dtype, encoding, variable order or warning |
| Lifetime | 140 files cut from a real archive: a changed, removed or overwritten file, `save_mfdataset`, symbolic links, a loop of reads, a killed and a joining node, a checkpoint, publishing and a restart. 160 files beyond the memory: a rechunk with `scratch=`, and a published reference whose file is overwritten | Right values, or `SourceChangedError` with the path |
| Planner and admission | 600 simulated seeds with `SLICE_COST = 1`, admission paused at any ready task, and subtasks of 0.3 s per executor | No failure |
| Planner | Real nodes, `SLICE_COST = 4`: a second kill, a join, Ctrl-C and new launches during the plan | Right values |
| Admission | 3,000 blocks on 8 executors, with failing tiles before endless ones | The least fault |

## Differences that remain

- With `join="left"`, two openings had other chunks than the path for few files: one for a variable without time, and one where the
  stored chunks change between files.
- The planner waits for an event or a tick of 50 ms between slices. A slice of the default size takes longer than that.
- Opening the same files with string variables through several handles crashed the client of the random test inside `netCDF4.Dataset`, in the
  path for few files. That ended when the test closed its cached handles between openings. It was not reduced to a program without this package.
