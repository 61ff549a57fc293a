# The objects of an array used the globals of its creation

- **Found by:** test of notebook programs
- **Symptom:** After a change to a global, a class attribute or a method, tasks silently used the old one
  (`object_array_keeps_old_globals`).
- **Cause:** The array was pickled once, with its classes and their globals.
- **Fix:** Each launch of a function pickles such operands again. An element that is itself a function stayed a copy with its own globals
  (`object_array_function_keeps_old_globals`), so the array now owns a deep copy of its elements that holds the program's functions.
- **Failed attempts:** None.
- **Cost:** Two more pickles of each such operand per launch, and a copy in the client if it holds user code.
- **Test:** `test_the_objects_of_an_array_use_the_globals_and_classes_of_the_launch` and
  `test_a_function_in_an_object_array_has_the_globals_of_the_launch`.
