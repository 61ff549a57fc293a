# A function of the script that a task returned was a copy

- **Found by:** test of loops
- **Symptom:** It was not the original, and ignored later assignments to its globals
  (`map_returns_script_function_with_frozen_globals`).
- **Cause:** cloudpickle copies the functions of `__main__`.
- **Fix:** The client takes its global of that name if the code, and defaults and attributes of plain data, are equal.
- **Open:** Any other function, such as a lambda or a recursive one with defaults, is a copy like every other result.
- **Failed attempts:** A separate pickle per function repeated their shared globals (`map_result_repeats_global_per_helper`).
  Giving a closure the client's globals if they equalled the task's was undone after its test. A function gets its globals at its creation, when a
  container that holds it is still incomplete: an empty one equalled the client's, which lost the task's values (`returned_global_dictionary_loses_its_lambda_state`).
  Comparing for each of 1,000 lambdas over 16 MB also took 45 s instead of 0.4 s (`returned_closures_pickle_global_repeatedly`).
- **Cost:** None.
- **Test:** `test_a_returned_function_of_the_script_is_the_original` and `test_a_lambda_in_a_returned_global_reads_that_global`.
  `test_a_returned_lambda_has_the_globals_of_the_client` is an expected failure.
