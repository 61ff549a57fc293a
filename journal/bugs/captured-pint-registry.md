# A function cannot capture a pint registry (open)

- **Found by:** the fix of pint's `RecursionError`.
- **Symptom:** A function of a script that captures `pint.UnitRegistry()` raises `TypeError` at its line, as in release 0.3.0. The error names the variable.
- **Cause:** A registry holds weak references and classes that it creates at run time, so it cannot be pickled.
- **Fix:** None. A registry in a module works.
- **Failed attempts:** Creating a new registry in each task passed the test, but gave wrong values: a year redefined as 360 days had 365.25,
  and `system="cgs"` was lost. The error is better.
- **Cost:** None.
- **Test:** `tests/optional_packages/test_pint_registry.py`: `test_a_function_may_capture_a_registry`, an expected failure.
