# A cluster saved its blocks into the directory of the next one

- **Found by:** operator test (`cluster_saves_blocks_into_directory_of_next_cluster`).
- **Symptom:** A notebook cell removed the data directory of a running cluster, and started another at that path. After both had
  stopped, the second resumed with the values of the first, or refused to start. Release 0.3.0 passes that script.
- **Cause:** A server locks its directory once, and writes by path. Block keys are unique only within a cluster. A compaction of the
  coordinator's log had the same defect.
- **Fix:** A server keeps a descriptor of its directory, and compares it with the path before it writes a segment, the identity, the
  manifest, a marker or a new log. A difference is a disk error.
- **Failed attempts:** None. Segments cannot be named by the descriptor instead, since executors and peers open them by path.
- **Cost:** Two `stat` calls per segment. The check and the write are not atomic, so the one write that is in progress while the
  directories are exchanged can still reach the new one. That was not reproduced.
- **Test:** `tests/integration/test_replaced_directories.py`.
