# Other users could read scratch, and its reader ran a task's pickle

- **Found by:** tests on a shared host, and a reading of the confinement.
- **Symptom:** Scratch and checkpoints had the modes of the umask. A task of a squashed launch could create a file through the unconfined process that reads scratch on an object store.
- **Cause:** `os.makedirs` had no mode. The reader unpickled each source that its executor sent.
- **Fix:** Every directory of scratch, and a new checkpoint directory, has mode 0700. The reader loads its stores from the node's request before any task has run, and then accepts only a store's index, keys and ranges.
  The executor decodes a source with placeholders in place of the store, and a stage with another store gets a new executor.
- **Rejected:** An allow-list for the reader's unpickler, because the constructors of file systems have effects. Fixing the arrays and not the stores at the start would replace every executor at every launch.
- **Tests:** `tests/integration/test_private_directories.py`, `test_scratch_reader_loads_no_pickle_of_a_task`.
