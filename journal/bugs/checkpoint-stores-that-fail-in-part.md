# Unequal clocks, and stores that differ by host or fail in part, lost published values

- **Found by:** a review of the automatic checkpoints, then reproduced with injected clocks and store faults.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A cluster whose clock was ahead superseded its successor | The time of its last `publish` was compared with that of the other's manifest | It supersedes only the checkpoint that it had *seen* before a `publish` ended. No clock is read |
| `reorder down` wrote to another object store and exited with 0 | Only a directory was compared with that of the nodes | Without a record of the cluster, a task looks for a probe object in any store |
| A killed owner's last values were lost without a message | The store that refused the checkpoint refused the message too | Each earlier checkpoint leaves the marker `open/ID`, which only a successful end removes. The next cluster warns of it, also after a crash |
| `close()` waited for ever for a store that blocked writes | The probe was a read | It writes too. If only the nodes are blocked, the client writes beside them after 5 minutes |

- **Failed attempts:** The probe of `down` was a function, whose capture refused a process in which a library had changed botocore's handlers. It is now a source. A probe that writes did not end the wait of the first test,
  because that blocked only the nodes.
- **Rejected:** Listing the store in each `publish`, which would wait for a hung store. Retrying for minutes after the owner's death: the next cluster may have resumed and superseded the values by then.
- **Remains:** Values that the store refuses to the end are still gone. The change is that the user is told.
- **Cost:** A `publish` [lists the manifests](publish-does-not-supersede.md). Each checkpoint takes one more request, and a slow one three every 2 s.
- **Tests:** `tests/integration/test_checkpoint_stores.py`, `tests/integration/stores/test_final_checkpoint_probe.py`.
