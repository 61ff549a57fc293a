# A module that travels as source was compared incompletely

**Found by.** client test.

**Symptom.** An edit without a reload changed results (`unreloaded_edit_of_own_module_changes_results`), and a replaced open
file was ignored (`replaced_open_file_of_own_module_is_ignored`).

**Cause.** Only plain functions and methods were compared, and an unpicklable value only by its type.

**Fix.** The comparison follows wrappers, closures and nested classes, removes what the client lacks, and compares open files
by path. A handle without a path is still compared by type, because refusing all handles would break working programs.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/integration/test_object_graph.py`.
