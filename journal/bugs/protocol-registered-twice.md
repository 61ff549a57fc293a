# A program's own fsspec file system could not be read

- **Found by:** the test of the file fixes (`registered_file_system_cannot_be_read`).
- **Symptom:** The second variable raised "already in the registry".
- **Cause:** Since [bug-state-of-user-engines.md](state-of-user-engines.md), an executor ran the module for each variable, and so registered another class.
- **Fix:** That change was undone for modules, which each executor imports once again.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_module_that_registers_a_protocol_is_loaded_for_each_variable`
