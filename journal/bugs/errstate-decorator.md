# A function with `@np.errstate` could not be launched

- **Found by:** test of notebook programs
- **Symptom:** `TypeError: cannot pickle ContextVar` (`errstate_decorator_cannot_be_launched`).
- **Cause:** The decorator's wrapper travels by value, with the globals of NumPy's module that it names.
- **Fix:** A `ContextVar` among the globals of an installed module travels by name.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_library_objects.py`: `test_a_function_may_be_decorated_with_errstate`.
