# A package that a file's reader imported had the wrong environment variables

- **Found by:** reading the code, in the search for the cause of a false `UnrepeatableResultError`.
- **Symptom:** An xarray engine's package reads a variable on import, and a function uses that package too.
  1. The function silently computed with the node's value, if an earlier function had been sent the variable.
  2. If its result did not fit, a consumer raised `UnrepeatableResultError` ("leaves state in its process").
- **Cause:** A reader imports with the node's variables, but the executor recorded those of its last function. It also counted a
  variable that had not been sent as different from the same value in its own environment.
- **Fix:** An import outside a function is recorded with no variables of the client, and the effective values are compared.
- **Second cause:** A task read its operand, and so imported the package, after the check of the variables and before it set them. A
  stored result then silently had the node's value, and an unstored one raised. The check also covered only a task's first function.
- **Second fix:** A reader imports with the variables of its task's function. A consumer learns those only after the read, so it
  returns them to the node, which resends the task to a new executor. The variables are checked for every function.
- **Cost:** In that case, one more restart of the executor.
- **Test:** `tests/integration/test_installed_packages.py`: `test_a_function_sees_its_variable_in_a_package_that_a_reader_imported`,
  `test_a_recomputed_function_uses_the_package_of_its_reader`,
  `test_a_function_sees_its_variable_in_the_package_that_reads_its_operand`.
