# Instances were rebuilt before their class had methods

**Found by.** client test; client leads.

**Symptom.** A dictionary with dataclass keys missed (`dataclass_keys_are_not_found_in_tasks`), and `__setstate__` was
skipped (`setstate_is_skipped_for_instance_that_its_class_names`).

**Cause.** cloudpickle sets a class's attributes after the globals of all its methods, which can hold instances.

**Fix.** A class gets its methods and constants first, then data, other code, and last the values with instances of the
user's classes.

**Failed attempts.** None.

**Cost.** None measured.

**Test.** `tests/integration/test_object_graph.py`.
