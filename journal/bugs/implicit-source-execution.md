# Tasks executed the source of a module implicitly

**Found by.** client test.

**Symptom.** A log that the module opened was truncated (`tasks_rerun_top_level_code_and_truncate_files`), and assigned
globals had the file's values (`tasks_ignore_assignment_to_own_module`).

**Cause.** A missing attribute, or a decorator named `register`, made the executor run the file.

**Fix.** Both fallbacks are gone, and a missing attribute raises. Accessors, `singledispatch` functions, modules that a
string names for `import_module`, and the classes that a function may unpickle travel by value.

**Failed attempts.** None.

**Cost.** A registration in another table of a platform package must be made inside the function.

**Test.** `tests/integration/test_object_graph.py`.
