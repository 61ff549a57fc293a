# The objects of an array used the globals of its creation

- **Found by:** test of notebook programs
- **Symptom:** After a change to a global, a class attribute or a method, tasks silently used the old one
  (`object_array_keeps_old_globals`).
- **Cause:** The array was pickled once, with its classes and their globals.
- **Fix:** Each launch of a function pickles such operands again. An element that is itself a function is a copy with its own
  globals, in the client too.
- **Open:** Such a function ignores later assignments to its globals (`object_array_function_keeps_old_globals`), as in release 0.3.0. No fix
  has been tried. `test_a_function_in_an_object_array_has_the_globals_of_the_launch` is an expected failure.
- **Failed attempts:** None.
- **Cost:** Two more pickles of each such operand per launch.
- **Test:** `test_the_objects_of_an_array_use_the_globals_and_classes_of_the_launch`.
