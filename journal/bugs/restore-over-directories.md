# A restore over existing directories kept newer segments

- **Found by:** operator test
- **Symptom:** `restore_over_existing_directories_gives_wrong_values`.
- **Cause:** The restore reset the identity file, which then vouched for the segments of the abandoned history.
- **Fix:** A segment of a later epoch than the identity is renamed and not used.
- **Failed attempts:** The first fix for nodes from another history trusted the file alone.
- **Cost:** The operator has to delete the `.orphan` files.
- **Test:** `tests/unit/test_disk_identity.py`.
