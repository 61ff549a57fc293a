# The latest checkpoint was superseded by older values, or pruned

- **Found by:** black-box tests with suspended processes, backups and prunes, and a reading of the catalog
- **Symptom, cause and fix:**

  | Symptom | Cause | Fix |
  | --- | --- | --- |
  | A suspended write superseded the checkpoint of a later cluster, or of the next driver | The check preceded the objects | Each manifest number is checked, against the writer and the cut in the latest manifest |
  | A cluster from `reorder restore` wrote its old values without a `publish` | Its id omitted the history | It is another writer, and its backup's values are not pending |
  | `prune --keep 1` after an explicit checkpoint deleted the only one of the published names | Nothing protected it | A prune keeps the latest automatic one. The cluster's end writes the names again if it is gone |
  | A prune deleted a checkpoint that was restored while the store was full | The hold was tried once | Each sync and checkpoint tries again |
  | A prune that was suspended in a listing could drop a checkpoint | Two listings had to agree only in their last number | They must be equal |
  | `verify` reported a checkpoint as damaged that was pruned meanwhile | It read the catalog once | It looks again before it reports |

- **Failed attempts:** None. A hold object for the latest checkpoint was rejected: it cannot be written to a full store, and somebody must end it.
- **Cost:** Three optional fields in the manifest, which earlier readers ignore.
- **Test:** `tests/integration/test_checkpoint_maintenance.py`, `test_slow_write_does_not_supersede_the_checkpoint_of_a_later_cluster`,
  `test_write_of_an_earlier_commit_supersedes_no_later_one`, `test_restored_backup_supersedes_no_checkpoint_until_it_publishes` and
  `test_prune_keeps_the_latest_automatic_checkpoint_unless_it_is_released`.
