# Review of the durable snapshot

By someone who did not write [it](../decisions/durable-snapshot.md). The verdicts are model-labelled.

## The promises, and how they were checked

| Promise | Check | Result |
| --- | --- | --- |
| A restart returns one commit from the last successful sync on | `tests/faults/test_snapshot_kills.py`: a client process updates three arrays on 14 MiB disks. A node, a coordinator or all processes restart, the client is killed, and the cluster restarts | 15 of 16 seeds before the fixes (bug 4), 40 of 40 after. With a planted bug that frees superseded values, 1 of 6 seeds fails |
| The same in the simulator, with power cuts | `stale_snapshots` and `durable_updates`, seeds 1000 to 1399 | No violation |
| A stale snapshot stays whole | Real clusters: a join and a drain, both disks replaced in turn, partial writes that share blocks, an unrelated later client | Held |
| The program can leave a stale snapshot, and nothing leaks | Drop the large array; free all arrays after each scenario | It advances; 0 bytes stored, under 1 MiB on each disk |
| Errors and interrupts lose nothing | Deferred errors at `close()`, one and two SIGINTs in a loop of syncs, three threads across a restart, `Out` in a real kernel | Held |
| The main job runs after a durable sync | Anomalies and `map_blocks` over 800 MiB of Zarr, with 40 MiB disks | Runs with `allow_references=True`. A stored 60 MiB temporary makes `sync()` raise until it is dropped |
| Directories of 0.4 open | A withheld drop, a published name and a lost array | Both values are recovered, and the snapshot advances |

Kills of real processes keep the page cache, so only the simulator covers power cuts.

## Bugs found

Each has a test that failed before the fix. Release 0.4 kept the data in the first two.

| | Program | Effect | Fix |
| --- | --- | --- | --- |
| 1 | A later client publishes `b` from the durable `a` and unpublishes `a`, or unpublishes `a` before publishing it again | A restart lost both values | A change of a durable name makes the snapshot cover that client's arrays |
| 2 | A later client reads a recovered array, and uploads its update | `close()` freed the only value | A read also continues the snapshot |
| 3 | `series = concatenate([series, opened]); sync()`, and the file is removed | The series was unreadable | A client with a snapshot stores that join if it fits |
| 4 | A recovered array is lost, and no value was superseded | After its drop, `sync()` raised until another `recover_arrays()` | That call looks for losses whenever an inherited array is not durable |
| 5 | One of two nodes remains, and the snapshot is stale | `recover_arrays()` and `close()` raised `NodeLostError` | They do not try to advance it |

For bug 1, covering the names that earlier clients never made durable was rejected: one of them, lost long ago, would fail every update.

## Limits that stay

- The exit keeps the scalar of a last `print(float(x.sum()))`, and the old value of a last `x = x + 1`. A temporary of the last
  statement that exceeds the disks makes it fail. Release 0.4 freed all three. Only frames could tell them from the locals of `main()`,
  so the changelog has the upgrade step.
- `x = x + opened` stays a description if it does not fit easily, or if `opened` is the larger operand. The old `x` is then not recoverable.
- An array above half of `disk_limit` cannot be updated durably as a whole.
- Restoring superseded values is a commit, and so needs `replicas` nodes.

## Changed tests

| Test | Verdict |
| --- | --- |
| `close_keeps_a_replacement_from_an_earlier_line`, `close_keeps_a_larger_replacement…` | The stated contract. They still require the replacement |
| `smaller_cluster_restores_a_durable_array…` | The stated contract, with an exact result in both cases |
| `large_saved_variable_outlasts_its_file[0.9-*]` | The refusal is the stated contract, and nothing may change |
| `assignment_to_a_large_array_of_an_unlisted_store…[0.9]` | Accepted, narrowly: patching a large Icechunk array is refused until such a source has a description |
| `exit_commits_an_update_beside_locals…`, `durable_update_needs_space…`, `durable_arrays_outlast_variables…` | The stated contract, with the same limits and workloads |
| `close_commits_replacements_that_fit…` | Unchanged. It needs a background commit within each pause of 1 s, and passed 9 of 9 runs under load |
| Rollbacks between threads | Another cause of the rollback, and the same assertions |
| `old_or_new_value_survives_a_restart`, `exit_after_an_interrupted_loop…` | The same seeds. The second is stricter: it restarts the nodes |
| The simulator's checker and the audit's model | Stricter: after a durable sync no array may be lost, and each cut is checked for a mixture |
| Two notebook tests of arrays that return from `Out` | Deleted, although their main assertion holds. Restored as one test |
| `test_durable_order.py` | Restated without its growing array. That case is restored |
| `lost_array_does_not_block_updates_of_a_durable_one` | Had no lost array any more. Rewritten with a name that an earlier client left volatile |
| The audit's `check_retry`, for an interrupt at the failing line | Right. The next operation must now raise the task's error, where it was forbidden to. One outcome is accepted, as before, and it is the one that P2 and P8 need |
