# A package that a file's reader imported had the wrong environment variables

- **Found by:** reading the code, in the search for the cause of a false `UnrepeatableResultError`.
- **Symptom:** An xarray engine's package reads a variable on import, and a function uses that package too.
  1. The function silently computed with the node's value, if an earlier function had been sent the variable.
  2. If its result did not fit, a consumer raised `UnrepeatableResultError` ("leaves state in its process").
- **Cause:** A reader imports with the node's variables, but the executor recorded those of its last function. It also counted a
  variable that had not been sent as different from the same value in its own environment.
- **Fix:** An import outside a function is recorded with no variables of the client, and the effective values are compared.
- **Still open:** Symptom 2, if the node's value differs from the client's. Each new executor reads the operand, and so imports the
  package, before it decodes the function and its variables. Accepting that import would give wrong values in a forwarded pass,
  which has no digests to compare. Sending the variables ahead of the read has not been tried.
- **Cost:** None.
- **Test:** `tests/integration/test_installed_packages.py`: `test_a_function_sees_its_variable_in_a_package_that_a_reader_imported`,
  `test_a_recomputed_function_uses_the_package_of_its_reader` (`[False]` is an expected failure).
