# A deferred function saw later files in its output directory (partly open)

**Found by.** client leads.

**Symptom.** It counted a file that a later line had created.

**Cause.** A new entry cannot be told from the output of the launch's other tasks.

**Fix.** A function that names a listing function runs at its line.

**Failed attempts.** None. A listing through an alias or a library is seen only in the task, which cannot attribute the
entries.

**Cost.** Such functions are not deferred.

**Test.** `tests/integration/test_unnamed_state.py`. The remainder is an expected failure in
`tests/known_issues/test_function_state.py`.
