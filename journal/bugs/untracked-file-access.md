# Compiled code saw files at another time than the line

**Found by.** earlier records; client test.

**Symptom.** Deferred, predicted and adopted tasks used later or earlier contents (`deferred_task_reads_later_file_contents`,
`deferred_check_skips_named_directory_after_any_open`, `predicted_task_misses_file_that_appears_before_its_line`,
`retry_adopts_stale_tiles`, and the memmap of `deferred_check_misses_memmap_links_and_renames`).

**Cause.** Python sees neither the paths nor the failed calls of compiled code, and the function's strings stood in for them.

**Fix.** A function that names any compiled package outside an allow-list, or opens a file for update, runs only at its line.

**Failed attempts.** None. Observing the system calls was rejected without a trial: a seccomp filter cannot be switched off,
so every import and every built-in read would wait for a supervisor process.

**Cost.** Such a launch waits in deferred mode, and loses runahead and the reuse of tiles in a retry.

**Test.** `tests/integration/test_function_files.py`.
