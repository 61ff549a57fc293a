# The helper of a returned closure lost its task's globals (partly open)

- **Found by:** the test of the function fixes (`returned_lambda_helper_loses_task_global`). Release 0.3.0 is right for a script.
- **Symptom:** A task changed a global and returned a lambda that read it through a function of the script. It silently got the client's value.
- **Cause:** The client replaced each returned function of the script by its original, without comparing the globals.
- **Fix:** A function that a returned closure names, directly or through other functions, stays a copy if its globals differ from the client's.
- **Open:** A method, or a function that travels by name, resolves to the client's, and a recursive function is selected before its globals
  are loaded. A function in a container, or earlier in the result, is the original too: programs look such functions up by identity.
- **Failed attempts:** Each of two changes made its case pass, broke a program that is right without it, and was undone.
  Keeping every recursive helper a copy made it ignore later assignments in the client, although its task had changed nothing.
  Searching containers for helpers made `MODELS[0] is model` false for an unchanged function over a SciPy distribution.
  A method has no fix: its class must be the client's for `isinstance`, and one class cannot have the globals of several tasks.
- **Cost:** The client pickles the globals of each such helper twice.
- **Test:** `test_the_helper_of_a_returned_lambda_keeps_the_state_of_its_task`. Its cases with a module are expected failures,
  as is `test_an_indirect_helper_keeps_the_globals_of_its_task`.
