# One name or one failure of the store stopped all checkpoints

- **Found by:** black-box tests with removed files, lost nodes, quotas and a paused S3 server
- **Symptom, cause and fix:**

  | Symptom | Cause | Fix |
  | --- | --- | --- |
  | One lost or unreadable name kept all others out of the checkpoints | A write had all names or none | That name keeps its previous entry, and is raised |
  | A time zone of `dateutil` or `freq=Week()` gave a checkpoint that no cluster could resume | `str(dtype)` and `freqstr` do not parse back | Both are encoded properly, the stored forms are decoded, and each document is decoded before its write |
  | The objects of a killed write filled the store for good | Only a success pruned | `ENOSPC` prunes, also at `connect` |
  | A store that did not answer blocked every launch | Its requests ran under the session's lock | Only the launch holds it, and a probe ends the wait |
  | A full MinIO could be neither restored from nor pruned, and `sync` raised an error of botocore | Neither arrived as the expected `OSError` | `ObjectBlockStore` translates them |
  | Only the first client could read names that were resumed with `checkpoint_options` | Descriptions have no credentials | Each client adds them. Digests cover the public form |
  | `URL/durable` kept old arrays after a sync without live ones | Nothing was written | An empty checkpoint is |

- **Failed attempts:** None.
- **Cost:** `publish` and `close()` can raise. A write decodes its metadata once more.
- **Test:** `tests/integration/test_checkpoint_failures.py`, `test_time_index_is_restored`, `test_errors_of_the_store_are_os_errors` and
  `test_later_client_reads_a_resumed_name_with_the_checkpoint_options`.
