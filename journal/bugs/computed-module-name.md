# A module imported by a computed name lacked the client's globals (partly open)

**Found by.** client leads.

**Symptom.** `import_module(f"scenario_{index}")` gave the globals of the file.

**Cause.** Only modules that a whole string names were sent.

**Fix.** Modules whose names begin with one of the function's strings travel too.

**Failed attempts.** A name without a constant prefix is known only in the task. Sending all modules passed the test, and was
undone: a function that imports only `subprocess` by name then raised, because its task executed an unrelated module that opens a log file.
Refusing the import would break programs whose modules are unchanged.

**Cost.** None.

**Test.** `tests/integration/test_unnamed_state.py`. The remainder is an expected failure in
`tests/known_issues/test_function_state.py`.
