# A node saved its blocks without its identity, and was refused

- **Found by:** fault histories
- **Symptom:** `node_saves_blocks_without_identity_and_is_refused`.
- **Cause:** The file was written only when the position changed.
- **Fix:** The final save writes it again, and `identity.copy` replaces a file that is missing or corrupt at a start.
- **Failed attempts:** None.
- **Cost:** A second synchronous write per epoch. A node that loses both files is refused, because nothing then shows which history wrote its blocks.
- **Test:** `test_node_whose_files_were_deleted_starts_after_an_orderly_stop`, `test_position_survives_the_loss_of_the_identity_file`.
