# The identity of a restored history

## Problem

A restore was a manual copy, so the servers inferred it: coordinators from clock-based terms, nodes from manifests and lists of tokens.
Three tests showed the limits. An abandoned directory won the first election and overwrote two logs. A backup over a directory of
release 0.3 gave the values of another history. A disk that was replaced more than 64 elections after a backup was refused.

## Options

| Option | Finding | Verdict |
| --- | --- | --- |
| Order histories by term | No order says which history the operator chose. Raising the term had fixed a restore and broken its reversal | Deleted |
| The id in the connection file | Needs no adoption by empty disks, but every restore and every reversal must then distribute that file | No |
| The id in the log's snapshot and in the node's identity | An empty server takes the leader's. Older formats decode to `original`, so all servers agree without a migration | Chosen |
| Only the id | A manual copy keeps it. Without clock-based terms, two copies reuse the same terms, and Raft would take different entries for equal | Not enough |
| A random step of the term | Makes terms unique, but is the old mechanism with another source | No |

## As built

- `reorder restore` copies into an empty directory and assigns the id. It leaves a coordinator's id in a file, which the coordinator
  moves into its log, so the command needs no key.
- Each entry names its leader's incarnation, and each append stores the commit index. A follower refuses a leader that contradicts a
  committed entry, that has another incarnation in the same term, or whose snapshot does not continue its record. Each is a proof.
- A replica of another history counts as an empty disk, so the other two can restart. It exits only when told by a leader that has
  committed. A leader that a majority refuses stops campaigning. No log is discarded.
- A node keeps one file named after its latest token. It reports each such file, and the record, which has every token, decides.
  Refusing any directory with two files would have been shorter, but would refuse a backup that `rsync` updates without `--delete`.

## Attempts that failed

- A follower stored the commit index that it had applied, which lags one append. A compacted abandoned log then overwrote a restored
  history of one cut. It now stores the index that the append carries.
- A removed replica was dismissed only when it campaigned, and a shutdown in those 0.8 s missed it. The leader now tells it at the commit.
- In 3 of 1,200 seeds, a new replica was dismissed after the leader that had added it was deposed. It now ignores a dismissal
  unless it votes or has run for 60 s.
- The replacement of a single coordinator timed out, because the command knew only the address of the one that had exited.

The names in scratch first ended with the history id, which a manual copy shares, so that each cluster deleted the other's arrays. They now end with
ids that the coordinators derive from the inode and ctime of a marker file. Tokens in the catalog would not do: a copy inherits them.

## Limits

- A manual copy over directories of release 0.3 is detected only if two segments of one key differ. Those have no token file.
- Two manual copies on which no cut has committed can overwrite each other's last entries, which changes no array.
- The majority of the coordinators decides the history. If only one of three was restored, that one is refused.

## Changed tests

| Test | Change |
| --- | --- |
| `incomplete_backup_of_an_earlier_release_is_restored_over_another_history` | Uses the command. It requires the refusal of the used directory, `DataLostError` in an empty one, and the refusal of the other history's node. The manual overlay that it made before is the first limit above |
| `history_of_a_replaced_disk_continues_that_of_an_old_backup` | Checks the tokens against the record, because the lists are gone |
| `replica_that_missed_a_restore_*`, `replica_that_missed_an_undone_restore_*`, `follower_discards_a_snapshot_of_another_history` | Require a refusal and an intact log, where the replica discarded its log |
| Four tests of manual overlays in `test_restarts.py`, and two of manifests and lists in `test_disk_identity.py` | Replaced by `test_backups.py`, which requires a refusal without deletion, and then a successful `reorder restore` |
