# The durable state is one whole commit

## Problem

Release 0.4 made single arrays durable, and had to keep an array durable across `x = f(x)`. The driver sees no variable
names, so it guessed which live array replaces a dropped one: by lineage, reads, shapes, sizes, source lines, the order of
release at exit, and forced garbage collections. Each rule either freed a replacement or filled the disk. Five known
issues lost data in this way, three stopped a program, and `journal/bugs/` has dozens of earlier entries of the same kind.

## Decision

After a client's first successful `sync(durable=True)`, each of its commits first writes all live and published arrays to
two disks. If that fails, the same cut commits in memory only, and each value of the snapshot that it replaces or drops stays
in the catalog under the prefix `snapshot/`. The next cut that fits removes those bindings. The stored format has no new field:
the snapshot is the set of bindings with `is_durable`, so the catalogs of all releases open as they are.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When it advances | In every commit | Only in a durable sync: programs that update after one such sync would lose the updates in a restart |
| If it does not fit | It stays whole. `sync`, `publish`, `close` and the exit raise, and nothing is rolled back | A rollback lets an unrelated temporary undo updates. Writing the arrays that fit needs a rule for which ones matter, which is the old guess |
| `persist()` and file writers | Commit without that error | A large temporary could not be persisted at all |
| A restart loses a newer array | Its use raises, and the snapshot stays until `recover_arrays()` has returned it | A rollback to the snapshot: the driver cannot tell a lost block from an absent holder, so it would destroy committed data that may return |
| The program drops the lost array first | The pin is a binding of its own, so the snapshot also outlasts that drop and that client | Without it, `except DataLostError: x = None` frees the only intact value |
| A later client | Keeps the inherited names durable, and [its own arrays](../measurements/review-of-durability.md) once it changes such a name. It takes over the snapshot at its first launch or read with a recovered array alive | A state of the cluster: one durable published name would make all later clients write every commit and leak their arrays. Taking over in `recover_arrays()`: a program that begins by freeing old arrays would leave its own, for ever |
| The exit | Ignores the drops since the last call, and the background timer does not send them | Any order of release is ambiguous, because the return from `main()` looks like `del` |
| `close()` after a reported error | Raises only for a value that was written since | `with` would raise a second time in each program that has handled the error, and in each later client |

A snapshot holds an expression as its description, so `x = x + opened` could exchange a durable value for one that needs a file.
The driver cannot tell which array replaces which. So the snapshot does not advance while both hold: an array that was durable and
independent of files at the last sync is gone, and a result of a file and a stored operand is live. A result of a constant such as `zeros`
may have no stored operand, so after the loss of a constant every result of a file counts. The next sync stores all such results, or raises.

| Rejected | Why |
| --- | --- |
| Evaluate `stored + opened` at its line if it fits (the first rule) | It lost `x` if the sum did not fit, if `opened` was larger, or if `x` was `zeros` |
| Store every array over a file at each sync | No program could keep an archive open after a durable sync. Opened variables and selections are therefore exempt |
| Block for every result of a file (the second rule) | A live `opened - 273.15` was stored, or raised, after [any drop](../measurements/review-of-checkpoints.md) |
| Block only for a description that alone holds a stored operand | `zeros + opened` has none, and `opened - opened.mean()` has one |
| Count the drop of any array of the snapshot | Whether a temporary is in it depends on the time of a background commit, and so would the error |

The price: a loop that rebinds a durable array beside a live result that does not fit must call `sync(allow_references=True)` once.

`publish` and a durable sync raise for an opened variable that would stay a reference, unless `allow_references=True`.
An assignment to a source that a later client cannot open is stored, or refused at its line. Variables of strings were
left as references without any message, and are now stored.

## Cost

MiB written by all processes of 2 nodes on one host (`write_bytes` of `/proc`), after a durable sync of a 64 MiB `state`.
Three runs each, alternating, on a loaded machine.

| Loop | 0.4 | Now | Seconds, 0.4 | Seconds, now |
| --- | --- | --- | --- | --- |
| 10 times `state += 1; sync()` | 1,280 | 1,280 | 1.5-1.6 | 1.4-2.1 |
| 10 times `state = state + 1; sync()` | 1,280 | 1,280 | 1.3-1.5 | 1.3-2.0 |
| 10 times `other = state * i; sync()` | 0 | 1,280 | 1.1-1.3 | 1.4-2.0 |
| 200 updates of `state` with a read each, one `sync()` | 256 | 129-257 | 6.2-7.4 | 6.3-7.8 |
| 200 times `other = state * i` with a read each, one `sync()` | 0 | 128-257 | 5.0-7.1 | 5.2-6.8 |

Only commits that change no durable array write more than before. The cut policy now also times durable cuts, so a slower
disk makes background commits rarer. A client that never asks for durability writes nothing more.

## What failed

- The delayed drops make a background commit hold both values of a rebound name, which may not fit, and the next launch then
  adds another array. While the snapshot is behind, drops without a launch therefore start a cut at once.
- At first each read of a lost array pinned the snapshot again, so it never advanced while the program looked through the result
  of `recover_arrays()`. A loss is now handled once per epoch.
- The simulator's scenario `stale_snapshots` (seed 200) found that `recover_arrays()` failed for ever if a published value
  of the snapshot was lost too.

## Tests that changed

| Test | Change |
| --- | --- |
| `close_keeps_a_replacement_from_an_earlier_line` | Also expects the unrelated live array |
| `close_keeps_a_larger_replacement_that_does_not_fit_on_disk` | `close()` must raise. The replacement must still be recovered |
| `smaller_cluster_restores_a_durable_array_that_was_assigned_a_lost_value` | The assigned value is no longer lost, and must be read. With full disks, `recover_arrays()` must return the old one |
| `large_saved_variable_outlasts_its_file[0.9-*]`, `assignment_to_a_large_array_of_an_unlisted_store_outlasts_its_client[0.9]` | Require the refusal, and that nothing has changed |
| `exit_commits_an_update_beside_locals_that_exceed_the_disks` | Also requires the error and the exit status |
| `durable_update_needs_space_on_only_as_many_nodes_as_replicas`, `durable_arrays_outlast_variables_that_the_exit_releases` | The update is not rolled back; the exit keeps the old value too |
| Rollbacks between threads | A full catalog causes the rollback, because a full disk no longer does |
| Successors, possible replacements, withheld drops, the order of disk writes | Deleted, or restated in `test_durable_updates.py` |
