# A new hard link to an installed file counted as a change of the package

- **Found by:** whole test runs, while other virtual environments were created on the machine.
- **Symptom:** Executors were replaced between two launches, a retry reused only some of its finished tiles, and `to_zarr` of a
  recomputed result raised `UnrepeatableResultError` ("leaves state in its process") for functions without state.
- **Cause:** An executor compared the inode and `ctime` of each imported file. uv and conda link the files of their cache into
  every environment, which changes the `ctime` in all of them. The error came if that happened during an executor's first task.
- **Fix:** A new `ctime` is accepted if the link count has changed too, and the inode, size and `mtime` have not.
- **Cost:** An overwrite that preserves size and `mtime` is missed if the link count changes between the same two checks.
  A link that is added and removed between two checks still replaces the executor.
- **Test:** `tests/integration/test_installed_packages.py`: `test_a_hard_link_to_an_imported_file_replaces_no_executor`,
  `test_an_executor_is_replaced_when_a_linked_file_is_overwritten`.
