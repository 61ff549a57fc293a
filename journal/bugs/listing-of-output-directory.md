# A deferred function saw later files in its output directory (partly open)

**Found by.** client leads.

**Symptom.** It counted a file that a later line had created.

**Cause.** A new entry cannot be told from the output of the launch's other tasks.

**Fix.** A function that names a listing function runs at its line.

**Failed attempts.** None can be complete. A listing through an alias or a library is seen only in the task, after the line. A file
system does not record who created an entry, and compiled code and child processes create theirs unseen. Raising for each new entry
would refuse every deferred function that checks which of its outputs exist.

**Cost.** Such functions are not deferred.

**Test.** `tests/integration/test_unnamed_state.py`. The remainder is an expected failure in
`tests/known_issues/test_function_state.py`.
