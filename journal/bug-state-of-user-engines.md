# The reader of a program's own engine had other globals in tasks

- **Found by:** the loop test (`engine_ignores_assigned_module_global`, `engine_readers_share_script_class`).
- **Symptom:** Tasks ignored an assignment to a global of the engine's module, and a reload. Readers of an engine in the script all had the globals of the one that was unpickled last. So did a Zarr store of the program.
- **Cause:** cloudpickle captured the reader. It sends a module by name, and rebuilds one class per process for all pickles of that class.
- **Fix:** Such a reader gets classes of its own. Its modules travel as source, with the present values of their literal constants, and run once per executor and set of values.
- **Still open:** An assignment to any other global is ignored, since it cannot be told from the state of a process. A Zarr codec still travels by name
  (`codec_ignores_assigned_module_global`); no fix was tried for that. Both are expected failures.
- **Failed attempts:** Capturing the modules by value broke engines that register a codec or load a library. Sending all globals with the source gave tasks the client's
  [caches](bug-caches-of-user-engines.md) and temporary paths (`engine_shares_scratch_path_of_client`), and repeated large tables for each file (`engine_table_is_repeated_per_file`).
- **Cost:** The source travels with each variable.
- **Test:** `tests/integration/test_user_engines.py`
