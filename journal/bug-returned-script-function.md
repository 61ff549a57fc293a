# A function of the script that a task returned was a copy

- **Found by:** test of loops
- **Symptom:** It was not the original, and ignored later assignments to its globals
  (`map_returns_script_function_with_frozen_globals`).
- **Cause:** cloudpickle copies the functions of `__main__`.
- **Fix:** The client takes its global of that name if the code, and defaults and attributes of plain data, are equal. A lambda
  or closure gets the client's globals if those that it names have equal pickles in the task and in the client.
- **Open:** Otherwise it stays a copy, as does a recursive closure, which is compared before it is complete. A function has one dictionary of globals: the
  client's would lose the task's assignment, and writing that to the client would break the rule that a task leaves nothing behind.
- **Failed attempts:** A separate pickle per function repeated their shared globals (`map_result_repeats_global_per_helper`).
- **Cost:** The client pickles the globals of each returned closure twice.
- **Test:** `test_a_returned_function_of_the_script_is_the_original`.
  `tests/integration/test_function_globals.py`. `test_a_returned_lambda_has_globals_of_both_its_task_and_the_client` is an expected failure.
