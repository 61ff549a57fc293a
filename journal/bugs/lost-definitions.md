# Valid definitions lost parts in tasks

**Found by.** client test.

**Symptom.** Enum attributes, slots, `__version__`, package data and accessors raised (`valid_own_code_raises_in_tasks`). On
Python 3.14, classes had no annotations (`class_annotations_are_empty_in_tasks_on_python_3_14`), and deferred annotations
failed the launch (`deferred_annotations_fail_launch_on_python_3_14`).

**Cause.** cloudpickle's class state and the rebuilt modules omit them.

**Fix.** `class_pickling.py` describes a class itself, including the order of its attributes. Modules get a spec and their
named attributes. Annotations that cannot be evaluated are sent as strings.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/integration/test_object_graph.py`.
