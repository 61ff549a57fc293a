# A published or durable variable was only a reference to its file

- **Found by:** earlier records.
- **Symptom:** After `publish` and `sync(durable=True)`, removing a source of 32 kB lost both arrays
  (`published_variable_is_only_a_reference`).
- **Cause:** Only selections were stored, and never a whole variable.
- **Fix:** Both store every variable that fits. One above a third of the free storage is stored after all else has committed,
  so it takes no storage from a derived array, and its failure rolls back nothing else.
- **Open:** A variable above the free storage has no place for a copy, so no fix exists. It stays a reference, and the call logs a
  warning. An error would prevent every durable sync while an archive larger than the cluster is open.
- **Failed attempts:** None.
- **Cost:** These calls read and store the opened variables, which can fill the cluster. With 83% of it taken that way, a reduction
  raised `ClusterMemoryError`.
- **Test:** `test_saved_variable_outlasts_its_file`, `tests/integration/test_saved_references.py`.
