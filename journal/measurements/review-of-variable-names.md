# Review of the recovery of variables by name

By someone who did not write [it](../decisions/variable-names-beside-the-connection-file.md), with real kernels and clusters.

## Bugs found

Each has a test in `tests/integration/test_variable_recovery.py` that failed before the fix.

| Program | Effect | Fix |
| --- | --- | --- |
| The snapshot is stale, the cluster restarts, and the next client calls `recover_variables()` and drops the lost arrays unread | The snapshot advanced and freed the only intact value | The call looks for a loss as `recover_arrays()` does, which pins the snapshot, and warns |
| `previous = state; state = step(state); client.sync(durable=True); client.close()` in one cell | `state` was returned with its previous value, and the cell's new names were missing | `close()` and the end of `with` record the names |
| A blob cannot be written whole | Each cell left a partial file, usually on the disk of the nodes | The file is removed |

## Trials that found nothing

| Trial | Result |
| --- | --- |
| Item and mask assignment and `out=` in a killed cell; a deferred error that was never delivered | The changed names are omitted, and the others are right |
| 60 cells while a thread creates and updates arrays | No warning, right values |
| `reorder up`, an update, `down` and `up`; `restore` of an earlier backup; a new cluster behind the same link | The updated values; those of the backup; no name |
| An embedded cluster; closing a temporary cluster under a connected notebook | No directory; it is removed, with one warning that names are not recorded |
| `SlurmCluster` with `connect` before `scale` (stub scheduler); a reconnect in the same kernel | The names return, and the batch directory is removed |

## Limits that stay

- From the code, not tried: a cell in which the connection is lost, or after which the index can be neither replaced nor removed,
  counts as unfinished. A name that it rebinds returns its earlier value, if that array is still committed.
- An xarray object that wraps a pint quantity is not recorded. Only a Dataset that also has a plain array is named in the warning.
- The directory stays in the data directory after `reorder down`, because the durable arrays do.
