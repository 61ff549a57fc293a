# An engine that caches its open file in globals read another file

- **Found by:** the test of the file fixes (`engine_with_cached_file_handle_fails`).
- **Symptom:** Tasks raised errors about `None`, or read the file that the module opens at import.
- **Cause:** Since [bug-state-of-user-engines.md](state-of-user-engines.md), tasks got the cached path or descriptor of the client, without its open file.
- **Fix:** That change was undone for modules, which travel by name again.
- **Failed attempts:** Excluding the globals that a read modifies still sent the temporary paths that the top level computes.
- **Cost:** An assignment by the program to a global of the module is ignored, as in release 0.3.0.
- **Test:** `test_each_process_fills_the_cache_of_a_reader`
