# A function could not use the program's own `msgspec.Struct` (open)

**Found by.** client leads.

**Symptom.** The launch raised `TypeError`.

**Cause.** Its metaclass fixes the fields and options at creation, and their attributes cannot be pickled.

**Fix.** None yet. The class would have to be created with its fields and options.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_a_valid_function_of_the_script_does_not_raise`, as an expected failure.
