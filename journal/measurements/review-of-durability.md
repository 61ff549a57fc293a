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
- `x = x + opened` stays a description if it does not fit, or if `opened` is the larger operand. The old `x` is then not recoverable.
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
| `close_commits_replacements_that_fit…` | It depended on the times of the background commits: see the second review |
| Rollbacks between threads | Another cause of the rollback, and the same assertions |
| `old_or_new_value_survives_a_restart`, `exit_after_an_interrupted_loop…` | The same seeds. The second is stricter: it restarts the nodes |
| The simulator's checker and the audit's model | Stricter: after a durable sync no array may be lost, and each cut is checked for a mixture |
| Two notebook tests of arrays that return from `Out` | Deleted, although their main assertion holds. Restored as one test |
| `test_durable_order.py` | Restated without its growing array. That case is restored |
| `lost_array_does_not_block_updates_of_a_durable_one` | Had no lost array any more. Rewritten with a name that an earlier client left volatile |
| The audit's `check_retry`, for an interrupt at the failing line | Right. The next operation must now raise the task's error, where it was forbidden to. One outcome is accepted, as before, and it is the one that P2 and P8 need |

## Second review

By someone who wrote neither the snapshot nor the fixes above. The tests that the first review added or restored assert what they name.

| Trial | Result |
| --- | --- |
| 354 simulated chains of four clients, with 11 kinds of update, 4 endings, full disks and power cuts | 17 lost an update, all by the contract: they published under a name that was never durable, or synced while only NumPy held the value |
| A cached result of 192 MiB beside a snapshot, with a capacity of 105 MiB and three restarts | Right values. The cache yields to each update, and nothing leaks |
| One or two SIGINTs at 6 times in the exit's commit | The previous snapshot stays whole, but the exit status was 0. Fixed: it is 130 |
| `x = x + opened` and an append, where `x` takes 30% of the capacity | They needed the file, because three times the result was not free. Fixed: they are stored if the launch is admitted |
| `close_commits_replacements_that_fit…` with random pauses of 0.2 s around its uploads | 3 of 4 runs failed, and 6 of 8 with only its sleeps replaced by waits. A background commit puts a temporary into the snapshot, which then leaves no space for the next one |

That test now has background commits only at its two pauses, and passed 8 of 8 such runs. Its limits and workload are the same. The other
schedule is an expected failure: `close()` raises, as it may when the changed arrays do not fit twice.

Two limits stay as expected failures. These options were reasoned about, and not built:

| Limit | Option | Why not |
| --- | --- | --- |
| `x = x + opened` stays a description | The snapshot does not advance if a commit drops a stored value and adds an expression over files | It refuses `del temporary` beside any opened archive |
| | The same, only if that expression holds the blocks of the dropped value | `ds - ds.mean("time")` does exactly that with the mean, so the main job would raise. It also misses `x = 2 * x + opened` |
| | Refuse the line if the result does not fit | It refuses `abs(x - opened).max()` |
| The exit keeps temporaries | Record at each array's death whether its creating frame still runs | That needs a callback with bytecode, in which CPython discards a `KeyboardInterrupt` |
