# A published or durable variable was only a reference to its file

- **Found by:** earlier records.
- **Symptom:** After `publish` and `sync(durable=True)`, removing a source of 32 kB lost both arrays
  (`published_variable_is_only_a_reference`).
- **Cause:** Only selections were stored, and never a whole variable.
- **Fix:** Both store any variable that takes at most a third of the free storage. A larger one stays a reference.
- **Failed attempts:** None.
- **Cost:** These calls read and store the opened variables.
- **Test:** `test_saved_variable_outlasts_its_file`.
