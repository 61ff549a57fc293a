# Orderly ends lost published values

- **Found by:** black-box tests of the operator's commands, before and after the fix, and a reading of the first final checkpoint
- **Symptom, cause and fix:** See [the design](../decisions/checkpoint-obligations.md).

  | Symptom | Cause | Fix |
  | --- | --- | --- |
  | A script that ended without `close()` only logged a failed checkpoint | No pool takes work in `atexit` | A new process writes, and the exit status is 1 if it cannot |
  | A kernel's restart lost a write of over 1.5 s | The standby and the servers ended with the kernel | The launcher waits for the standby, and so does the next cluster |
  | `reorder down` without a node, or a `close()` after the coordinators' end, only warned | No driver can attach | The last commit is compared with the record without one |
  | A killed standby counted as a successful final write, and `reorder slurm` ignored a failed one | Only status 3 was a failure | Only 0 is a success, and a killed standby is started again |
  | After a crash of the standby, the owner's death lost the pending values | Only `close()` started another | A thread of the owner does at once |
  | `reorder down` on a host without the directory wrote there, and exited with 0 | The last attempt does without tasks, which alone noticed it | Without the cluster's record, a task first reads a probe, and a miss keeps the cluster running |
  | A `close()` during `reorder down` reported a failed checkpoint | Its standby was refused by the shutdown | It looks for the shutdown's marker again |
  | The crash of one of two nodes stopped the periodic checkpoints | Every writer wanted a commit | The client writes at once |
  | `publish` returned without a write if the jobs ended after its commit | Without members there was no deadline | It returns only once its value is in the store |
  | The last checkpoint started too late after a resumption | Shared bytes counted as written | The estimate uses the written bytes, and the number of nodes |
  | The standby displaced a disconnected client, never wrote for a silently dead one, and rewrote the index of variables | It was a driver | It reads without attaching |
  | `reorder up --detach --checkpoint` kept its standard error open | The standby inherited it | It has a log |

- **Failed attempts:** A reading showed that the first version left a write with the client once a pending block had refused the tasks, also near the wall time.
  Its exit would also have waited to attach to a cluster without nodes, and then failed for a value whose `publish` had raised.
- **Cost:** An exit with pending names starts an interpreter. A cluster outlives a killed owner by its last write.
- **Test:** `tests/integration/test_final_checkpoints.py`, `tests/faults/test_checkpoint_histories.py`, and in `tests/integration/test_checkpoint_failures.py`
  the tests of the crash, the deadline and the shared bytes.
