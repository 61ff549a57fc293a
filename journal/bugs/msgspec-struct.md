# A function could not use the program's own `msgspec.Struct`

**Found by.** client leads.

**Symptom.** The launch raised `TypeError`.

**Cause.** Its metaclass fixes the fields and options at creation, and their attributes cannot be pickled.

**Fix.** `create_struct` creates the class with its annotations, defaults and options.

**Failed attempts.** Reusing the executor's class, as for other classes, kept the default values of an earlier launch.
Instances first used the reduction of msgspec, which runs `__post_init__` again (`struct_post_init_runs_again`). Allocating them
through a subclass without that hook ran `__init_subclass__` for it (`struct_copy_replaces_registered_class`), and missed exceptions
(`struct_in_exception_runs_post_init_again`). An instance that its constructor would change now raises `PicklingError`, and arrives as
text in an exception. A task lacked the globals that string annotations name (`struct_with_string_annotations_cannot_decode`), so the client
evaluates them. A generic class could not be created, because `Generic[T]` was taken for a class.

**Cost.** Each task creates the class again. Pickling an instance runs its `__post_init__` on a copy.

**Test.** `tests/integration/test_struct_classes.py`.
