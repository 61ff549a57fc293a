# The reader of a program's own engine had other globals in tasks

- **Found by:** the loop test (`engine_ignores_assigned_module_global`, `engine_readers_share_script_class`).
- **Symptom:** Tasks ignored an assignment to a global of the engine's module, and a reload. Readers of an engine in the script all had the globals of the one that was unpickled last.
- **Cause:** cloudpickle captured the reader. It sends a module by name, and rebuilds one class per process for all pickles of that class.
- **Fix:** A reader with user code is captured as a function whose modules travel as source, and is loaded with classes and modules of its own. So is a Zarr store or a file system of the
  program, which had the same bug.
- **Failed attempts:** Capturing the modules by value, with a function's refusal of unpicklable globals, broke engines that had worked: one that registers a codec at import, and one
  that loads a library with ctypes. An unpicklable global therefore keeps the value from the source, as it did before. A `ctypes.CDLL` now counts as one before its first call too.
- **Cost:** Each executor runs the source once per variable, instead of once.
- **Test:** `tests/integration/test_user_engines.py`
