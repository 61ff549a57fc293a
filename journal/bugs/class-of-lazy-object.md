# The second use of pint's default registry raised `RecursionError`

**Found by.** client leads.

**Symptom.** A function that calls `pint.Quantity` worked once, and raised after the client had used pint too. Release 0.3.0 raised
as well.

**Cause.** The lazy registry assigns its `__class__` when it initializes itself. The executor undid the new attributes, but not the class.

**Fix.** The class of a package's object is watched and restored like an attribute.

**Failed attempts.** None.

**Cost.** Such an object is initialized again before another function runs.

**Test.** `test_an_object_that_changes_its_class_on_first_use_is_restored_with_it`.
