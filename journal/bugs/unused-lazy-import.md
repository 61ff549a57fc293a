# An unused lazy import of an absent package failed the launch

- **Found by:** test of notebook programs
- **Symptom:** On Python 3.15, `ModuleNotFoundError` although no task took the branch (`unused_lazy_import_fails_launch`).
- **Cause:** Pickling resolved every lazy import that the function names.
- **Fix:** One whose module is absent travels as a lazy import that raises when it is used.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_a_lazy_import_of_an_absent_module_raises_only_if_it_is_used`.
