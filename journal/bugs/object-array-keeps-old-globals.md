# The objects of an array used the globals of its creation

- **Found by:** test of notebook programs
- **Symptom:** After a change to a global, a class attribute or a method, tasks silently used the old one
  (`object_array_keeps_old_globals`).
- **Cause:** The array was pickled once, with its classes and their globals.
- **Fix:** Each launch of a function pickles such operands again.
- **Open:** An element that is itself a function is a copy with its own globals, in the client too. It ignores later assignments
  (`object_array_function_keeps_old_globals`), as in release 0.3.0.
- **Failed attempts:** The array owned a deep copy of its elements that held the program's functions by reference. The test of that change
  found two wrong values, so it was undone. A function also has state: `self.response = lambda: self.scale` referred to the original instead of
  the element (`object_array_closure_refers_to_original`). The second pickle copied generators that the first had advanced
  (`object_array_advances_seeded_generator`).
- **Cost:** Two more pickles of each such operand per launch.
- **Test:** `test_the_objects_of_an_array_use_the_globals_and_classes_of_the_launch`, `test_a_closure_of_an_element_refers_to_that_element` and
  `test_an_element_keeps_the_state_of_its_generator`. `test_a_function_in_an_object_array_has_the_globals_of_the_launch` is an expected failure.
