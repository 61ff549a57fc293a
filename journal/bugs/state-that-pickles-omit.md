# Captured objects lost state that their pickles omit

**Found by.** client test.

**Symptom.** Tasks lacked the entries of a cache (`filled_cache_of_own_function_is_dropped`), `sys.argv`
(`function_reads_arguments_of_launcher`), the identity of `np.nan`, attributes, hard masks and views
(`captured_numpy_objects_lose_state`). A lazy import failed the launch (`lazy_import_fails_launch_on_python_3_15`).

**Cause.** Their default reductions omit it.

**Fix.** Each has a reduction of its own. A cache whose entries cannot be sent still arrives empty, since caching an open
file is common and works.

**Failed attempts.** None.

**Cost.** Entries travel with each launch. A function with overlapping arrays is pickled twice.

**Test.** `tests/integration/test_object_graph.py`.
