# A notebook's function could not call `display`

**Found by.** A function of a notebook, run in tasks.

**Symptom.** `NameError` for IPython's `display` and for the `_` of `gettext.install`.

**Cause.** Both were excluded from the names that a program has added to `builtins`.

**Fix.** They travel like globals.

**Failed attempts.** None.

**Cost.** A task that calls `display` imports IPython, and prints the text form.

**Test.** `test_a_builtin_of_ipython_or_gettext_reaches_tasks`.
