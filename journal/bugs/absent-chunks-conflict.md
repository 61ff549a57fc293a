# Writes to parts of different absent chunks conflicted

- **Found by:** a test of the connectors.
- **Symptom:** Two jobs that filled parts of different days of a template got `FileExistsError` in half of their calls.
- **Cause:** The old values were read through the snapshot of an opening, which takes a new neighbor of an absent chunk for its
  change.
- **Fix:** The write records the version of each partly covered file. Tasks and the publication compare only those.
- **Failed attempts:** None.
- **Cost:** The description of the launch holds three numbers per such file.
- **Test:** `test_parts_of_absent_chunks_conflict_only_within_a_chunk`.
