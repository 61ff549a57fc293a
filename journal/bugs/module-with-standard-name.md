# An own module was taken for the standard library's

**Found by.** client test.

**Symptom.** Tasks called the standard `statistics` (`own_module_with_standard_library_name_is_replaced`).

**Cause.** The name decided.

**Fix.** The location decides.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_a_module_may_have_the_name_of_one_in_the_standard_library`.
