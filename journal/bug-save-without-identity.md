# A node saved its blocks without its identity, and was refused

- **Found by:** fault histories
- **Symptom:** `node_saves_blocks_without_identity_and_is_refused`.
- **Cause:** The file was written only when the position changed.
- **Fix:** The final save writes it again.
- **Failed attempts:** None.
- **Cost:** A node that loses only this file and then crashes is still refused.
- **Test:** `test_node_whose_files_were_deleted_starts_after_an_orderly_stop`.
