# An engine that caches its open file in globals read another file

- **Found by:** the test of the file fixes (`engine_with_cached_file_handle_fails`).
- **Symptom:** Tasks raised errors about `None`, or read the file that the module opens at import.
- **Cause:** Since [bug-state-of-user-engines.md](bug-state-of-user-engines.md), tasks got the cached path or descriptor of the client, without its open file.
- **Fix:** Only literal constants that no function of the module assigns are sent. Other globals keep their values from the source, as they did before.
- **Failed attempts:** Excluding only the globals that a read modifies still sent the temporary paths that the top level computes.
- **Cost:** An assignment by the program to another global is ignored (an expected failure).
- **Test:** `test_each_process_fills_the_cache_of_a_reader`
