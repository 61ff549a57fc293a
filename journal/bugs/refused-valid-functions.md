# Valid functions raised at their launch

**Found by.** test of the later fixes (`toolz_curry_fails_in_notebook`); client test (a name added to `builtins`).

**Symptom.** The launch raised for `toolz.curry` in a notebook, an addition to `builtins`, a global named only in
`pandas.eval`, and a package that keeps an event loop in a context variable.

**Cause.** toolz keys a table by `builtins.input`, which ipykernel replaces. The two kinds of name were not captured.
`ContextVar.set` did not count as a write by the package.

**Fix.** That key is not compared, both kinds of name travel as globals, and an unpicklable value that a function without
parameters can have set stays in the client.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/integration/test_unnamed_state.py`.
