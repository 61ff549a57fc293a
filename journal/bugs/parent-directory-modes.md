# Parent directories had the mode of the umask

- **Found by:** operator test
- **Symptom:** `parent_directories_are_not_private`.
- **Cause:** `Path.mkdir` applies its mode to the last component only.
- **Fix:** Each missing parent is created with mode 0700.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/unit/test_deploy_directories.py`.
