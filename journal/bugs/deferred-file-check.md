# The deferred file check missed changes

**Found by.** client test; client leads; earlier records.

**Symptom.** Tasks read later contents through links, a renamed directory, a `.py` file, beside their own writes, or with a
skewed clock (`deferred_check_misses_memmap_links_and_renames`, `deferred_check_ignores_python_file_read_by_library`,
`deferred_function_with_effects_sees_later_files`, `clock_skew_hides_changed_file`).

**Cause.** Only timestamps of the given path were compared, and the exemptions for source files and for the launch's output
were too wide.

**Fix.** Named files are compared for equality with their state at the line. Links are followed. A `.py` file is exempt only
below `inspect`, `linecache` and Numba, and a directory only if the task wrote into it.

**Failed attempts.** None.

**Cost.** One `stat` per named path and launch.

**Test.** `tests/integration/test_function_files.py`.
