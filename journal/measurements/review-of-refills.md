# Review of refills, deltas and checkpoints during a launch

Values were compared with NumPy on local clusters of up to six hosts, whose processes were killed. No refill gave a stale or foreign value.

## Defects

| Severity | Defect | State |
| --- | --- | --- |
| Loss | An incremental checkpoint of a structured dtype with padding was published, and could not be read. The hash and the delta of a page came from two copies, whose padding differed | Fixed: the padding is cleared. `test_padding_of_a_structured_dtype_does_not_damage_a_delta` |
| Error | A refill from a hung store blocked every launch, `sync` and `close`, also after Ctrl-C and after the array was dropped | Ctrl-C and `cancel()` now end it. `test_hung_refill_can_be_ended_and_runs_again_at_the_next_use` |
| Error | `restore(url)[name].persist()` was not refilled if the objects differed from the chunks, because it takes two stages | Fixed: a whole copy inherits the sources. `test_copies_with_other_chunks_than_their_source_are_refilled` |
| Cost | After a move of the data directory to another file system, `chmod -R` or `cp -al`, earlier arrays in scratch are never deleted | Open: `tests/known_issues/test_moved_data_directory.py` |

## What held

| Subject | Check |
| --- | --- |
| Refills | 31 arrays in one loss: assignments after the checkpoint, checkpoints of views, five dtypes, deleted, rewritten and replaced Zarr stores, a recreated store, a changed working directory. Separately: damaged objects with and without an intact second URL, two more kills, a new client. Each read was equal or raised `DataLostError` with the line, slices, hosts and latest checkpoint |
| Refills, simulated | 200 random programs of assignments, copies, rechunks and restarts, followed by the loss of all disks: 967 of 1,800 reads were refilled and equal, and the others raised |
| Checkpoints during a launch | 27 writes by the client in both modes, with failing launches and a killed node; 8 clients killed around the start of a write. Each checkpoint had the values of one `publish` |
| Holds | 16 kinds of derived arrays were readable after a prune. The hold ended after the drop in the 15 for which that was checked |
| Deltas | 24 random changes for each of 11 dtypes of random bytes, with a prune after every fourth. A store of format version 1 opened, verified and served as a parent |
| Scans | 12 programs of three scans in 2 MB per node, 5 of them with whole lanes |

A later client refills nothing from the checkpoints of an earlier one, as the guide says. Setups before `scale` were only read, not run.

## Existing tests

- `test_loss_names_the_latest_checkpoint_and_does_not_supersede_it` keeps its assertions, and now also checks the refilled value.
  The error has to come from an array that the checkpoint lacks.
- `tests/known_issues/test_refill_capacity.py` had its expected failure in 12 of 12 runs, three at a time.
- Of the 57 scripts of earlier cluster and failure defects, 54 pass and two need release 0.2. `failed_durable_sync_deletes_durable_array` fails, also at 49ff846a:
  it looks for the old array in the fault, and that is now in `recover_arrays()`, which returns it.
