# A function of the script that a task returned was a copy

- **Found by:** test of loops
- **Symptom:** It was not the original, and ignored later assignments to its globals
  (`map_returns_script_function_with_frozen_globals`).
- **Cause:** cloudpickle copies the functions of `__main__`.
- **Fix:** The client takes its global of that name if the code, and defaults and attributes of plain data, are equal. Any other
  function, such as a lambda or a recursive one with defaults, is a copy like every other result.
- **Failed attempts:** A separate pickle per function repeated their shared globals (`map_result_repeats_global_per_helper`).
- **Cost:** None.
- **Test:** `test_a_returned_function_of_the_script_is_the_original`.
  `test_a_returned_lambda_has_the_globals_of_the_client` is an expected failure.
