# Review of automatic checkpoints

| Finding | Fix |
| --- | --- |
| A cluster that was left running wrote its pending value at `close()`, after its successor had written a later one. The third cluster resumed the older value | The marker names the writer. A cluster writes nothing if another one's checkpoint is later than its last publication. Only this conflict depends on the clocks of two hosts. Giving the URL to the newest cluster would let one that only reads stop the checkpoints of a running job |
| `publish` returned although the end of the jobs had failed its checkpoint. The guide's test would fail whenever the wall time fell into a write | Near the deadline, `publish` raises that `ClusterError` |
| A failed write was repeated after `checkpoint_interval`, not after 5 s. The test had an interval of 0 | Only a success starts the interval |
| One missing object of a resumed array failed every later automatic checkpoint | They carry the entry over. The prune then refuses, so earlier checkpoints stay, and a read names the object |
| `close()` raised `NodeLostError` after all jobs had ended, only because it could not commit its drops | Without any member it closes as without a quorum, and raises only for pending results |

Two findings of the [earlier review](review-of-checkpoints.md) stay open. Ending a hold early needs the lifetime of a source in expressions, lineage and
snapshots, and a wrong guess deletes live data. Reading a carried array would read everything just before the wall time.

| Tried | Result |
| --- | --- |
| 186 task errors in precise and deferred mode, with a checkpoint due every 0.2 s and a poll every 5 ms | Each error arrived once, with the right values |
| The deadline with a pending deferred error and an idle program | Written. The program received the error afterwards |
| `SIGINT` 5 to 150 ms after the start of a write | No fault reached the program, and the thread wrote the value |
| Stub jobs of 70 s with an idle or a suspended client, whose replacements are rejected or wait for the cluster's own jobs | Written 9.5 to 22 s before the wall time |
| MinIO: write, prune, resume, kill the server, start it again | The program continued, and the report showed the failure. The last value was resumed. A server that drops packets was not tried |
| A full tmpfs | A warning, and the previous checkpoint was resumed |
| In-place updates after `publish`, arrays in scratch, runahead | No fault |

No existing test was changed for this feature. The guide's test needs 9 s of its 60 s for its setup at a load average of 55.
