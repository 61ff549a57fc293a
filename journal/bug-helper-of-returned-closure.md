# The helper of a returned closure lost its task's globals (partly open)

- **Found by:** the tester of the function fixes (`returned_lambda_helper_loses_task_global`). Release 0.3.0 is right for a script.
- **Symptom:** A task changed a global and returned a lambda that read it through a function of the script. It silently got the client's value.
- **Cause:** The client replaced each returned function of the script by its original, without comparing the globals.
- **Fix:** A function that a returned closure names, directly or through other functions, stays a copy if its globals differ from the client's.
- **Open:** A method, or a function that travels by name, resolves to the client's, and a recursive function is selected before its globals
  are loaded. A function in a container, or earlier in the result, is the original too: programs look such functions up by identity.
- **Failed attempts:** None.
- **Cost:** The client pickles the globals of each such helper twice.
- **Test:** `test_the_helper_of_a_returned_lambda_keeps_the_state_of_its_task`. Its cases with a module are expected failures.
