# A module that travels as source truncated its file in each task

**Found by.** Reading the code, after `tasks_rerun_top_level_code_and_truncate_files`.

**Symptom.** With `LOG = open(path, "w")` at the top level, a launch erased the log.

**Cause.** The open file cannot be pickled, so each task executed the source.

**Fix.** Truncating an existing file at the top level of such a module raises.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/integration/test_function_files.py`.
