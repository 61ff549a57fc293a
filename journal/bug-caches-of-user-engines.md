# An engine that caches its open file in globals read another file

- **Found by:** the test of the file fixes (`engine_with_cached_file_handle_fails`).
- **Symptom:** Tasks raised errors about `None`, or read the file that the module opens at import.
- **Cause:** Since [bug-state-of-user-engines.md](bug-state-of-user-engines.md), tasks got the cached path or descriptor of the client, without its open file.
- **Fix:** The globals and class attributes that the functions of a read assign or fill keep their values from the source, as they did before.
- **Failed attempts:** Keeping only the unpicklable globals caused this bug.
- **Cost:** An assignment by the program to such a global, or to an unpicklable one, is ignored (an expected failure), since an integer setting cannot be told from a descriptor. A cache that is filled through a local alias is not recognized.
- **Test:** `test_each_process_fills_the_cache_of_a_reader`
