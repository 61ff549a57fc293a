# A class variable of a `msgspec.Struct` became a field in tasks

- **Found by:** the test of the function fixes (`struct_with_string_class_variable_fails`).
- **Symptom:** With `from __future__ import annotations`, a task that used a Struct with a `ClassVar` raised `TypeError`.
- **Cause:** msgspec looks up `ClassVar` of a string annotation in the module of the class, whose globals a task lacks.
- **Fix:** The class is created with the annotations of its fields only, and gets the others afterwards.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_a_class_variable_of_a_struct_does_not_become_a_field` in `tests/integration/test_struct_classes.py`.
