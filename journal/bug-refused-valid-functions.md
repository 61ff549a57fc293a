# Three kinds of valid function raise at their launch (open)

**Found by:** test of the later fixes (`toolz_curry_fails_in_notebook`, and an interning class); client test (a name added to `builtins`).

**Symptom:** The launch raises. No value is wrong.

**Cause:** toolz keys a table by `builtins.input`, which ipykernel replaces, so the table counts as a change that cannot be sent. The interning `__new__` runs before its registry is loaded. Additions to `builtins` are not captured.

**Fix:** None yet; there was no time.

**Test:** `tests/known_issues/test_function_state.py`, as expected failures.
