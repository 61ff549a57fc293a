# The reader of a program's own engine had other globals in tasks

- **Found by:** the loop test (`engine_ignores_assigned_module_global`, `engine_readers_share_script_class`), and the test of the function fixes (`codec_ignores_assigned_module_global`).
- **Symptom:** Readers of an engine in the script all had the globals of the one that was unpickled last. Tasks ignore a reload of the module of an engine, a store or a codec, and an assignment to its globals.
- **Cause:** cloudpickle captures the reader. It rebuilds one class per process for all pickles of that class, and sends a module by name.
- **Fix:** A reader or store gets its own copies of the classes of the script. A module still travels by name, because a setting cannot be told from the state of a process.
- **Failed attempts:** Capturing the modules by value broke engines that register a codec or load a library. Sending the source with all globals gave tasks the client's
  [caches](caches-of-user-engines.md) and temporary paths (`engine_shares_scratch_path_of_client`), [registered protocols twice](protocol-registered-twice.md) and repeated large tables
  (`engine_table_is_repeated_per_file`). Excluding what a read modifies erred both ways (`engine_cache_names_misclassify_globals`). Sending only literal constants passed
  the regressions, but would still send a flag that one module sets in another. All were undone. A `ctypes.CDLL` still counts as unpicklable before its first call.
- **Cost:** None.
- **Test:** `tests/integration/test_user_engines.py`. The cases with an assignment to a module are expected failures.

Superseded by [sending readers like functions](../decisions/user-readers.md).
