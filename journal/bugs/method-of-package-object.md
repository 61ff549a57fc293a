# A method that a package holds was bound to a copy of its object

**Found by.** third test of the function fixes.

**Symptom.** After `import sympy`, each call of mpmath raised `AttributeError` (`mpmath_after_import_of_sympy_raises`). A method that
the program had assigned to a package's global used a copy of its object, without an error.

**Cause.** A changed method was pickled together with its object. sympy's import makes the methods of mpmath's context differ from
those of a fresh import, and that context cannot be loaded.

**Fix.** The method refers to the executor's own object.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_an_assigned_method_stays_bound_to_the_object_of_its_package`.
