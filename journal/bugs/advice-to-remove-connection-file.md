# An error advised removing the only key of a stored cluster

- **Found by:** operator test.
- **Symptom:** `reorder up` with the connection file inside the data directory said "already exists; remove it". The file has the
  key of the coordinators' logs, so following the advice lost every array (`up_advises_deleting_key_of_resumed_cluster`).
- **Cause:** The message did not consider that the logs are encrypted. `up` also took two spellings of the file's path for two files.
- **Fix:** The error of `up` and `init` says that the stored arrays need the file, and names the command that resumes its directory.
  The paths are [compared after resolution](data-directory-through-working-directory.md). The documented backup,
  which omitted the file of `init`, now includes it.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_existing_connection_file_is_described_as_a_key`.
