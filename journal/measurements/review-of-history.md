# Review of the history id and the confirmed stop

A model that did not write the mechanism ran it with real processes: `reorder up`, and three `reorder coordinator` commands with one node
each on loopback, in directories whose names have spaces. Each scenario ran once, unless a count is given.

## Bugs

| Finding | Result |
| --- | --- |
| Two of three nodes were killed or paused, and evicted. `reorder down` exited with status 0, although only they had some blocks | Fixed: the status names absent holders, and the command fails |
| With a node that was paused after its subscription, `reorder down` printed nothing for 70 s, and would have waited 20 minutes | Fixed: it names the nodes after `--timeout`. Ctrl-C already worked |
| A cluster started, empty or partial, in the directory of an interrupted restore | Fixed: the staging directory stays until the last rename, and prevents a start |
| The lock test opened the backup's lock file for writing, which a read-only mount refuses. The copy kept read-only modes | Fixed |
| A manual copy over directories of release 0.3 still gives wrong values, but the bug had lost its row and its test | Open, with both again. See below |
| Two of three hosts were restored with the id of an earlier restore. The third won the election, and the read raised `DataLostError` | [Fixed later](review-of-the-reviews.md) |

The manual copy cannot be detected. Segments of release 0.3 name no history, and the catalog has no checksums, so the result has the same
bytes as a directory whose node had written those values. Only file times differ, and a check of them would be a guess. Refusing all
directories of release 0.3 would prevent their upgrade.

## Scenarios without a finding

- Clusters of releases 0.3 and 0.4: the upgrade, a rolling restart, `cp -a` into empty directories, and a restore on two and on three hosts.
- A backup of release 0.4 over its own continuation is refused, with the name of the command.
- Six restarts with one wiped, replaced or overwritten coordinator directory, each after a stop during about 150 commits. None lost one.
- `--replace`, and back to the former address with its old directory. Three different history ids give no leader, and the status names them.
- A restore onto a full disk leaves it empty. A backup without one node or one coordinator is complete. One without two coordinators or
  its connection file does not start.
- A backup of a running cluster raises `DataLostError`, or its nodes are refused.
- A coordinator that missed a compaction catches up, across the upgrade from 0.3 and from 0.4, and in eight later restarts.
- With a blackhole route to one node's port, `reorder down` fails at once and names that node. The data is intact.

Not tried: a power loss during a restore.

## Changed tests

| Test | Verdict |
| --- | --- |
| `incomplete_backup_of_an_earlier_release_is_restored_over_another_history` | Accepted as the contract of an exotic case, which the manual of release 0.4 already forbade. Its former scenario is again a strict xfail, `manual_copy_of_an_incomplete_backup_over_release_0_3_is_refused` |
| `history_of_a_replaced_disk_continues_that_of_an_old_backup` | Accepted. It now covers one rolled-back node. A whole cluster that is overwritten is refused after any number of elections |
| `replica_that_missed_a_restore_*`, `replica_that_missed_an_undone_restore_*` | As strict: the same workload and values, with and without the command, and the log must survive |
| `follower_refuses_another_history` | Stricter: two more cases |
| Four tests of manual copies and two of manifests | Accepted. The copy that two of them required to work is a breaking change, with its upgrade step |
| `segment_of_an_unknown_format_version_is_ignored_and_kept` | Accepted. It also compares the file's bytes |
| The kill points of `test_stored_cluster.py` | The same two system calls, in a renamed function |
| `tests/faults/test_recovery.py` | Unchanged |
| `down_without_a_leader_stops_the_nodes_and_fails` | It failed in 2 of 4 runs, because the survivors of the first kill elected a leader. It now kills the follower first |
