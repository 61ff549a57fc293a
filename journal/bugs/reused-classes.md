# A class kept the attributes of another launch

**Found by.** client test.

**Symptom.** An attribute from a failed or predicted launch changed results
(`class_attribute_of_another_launch_stays_in_executors`, `later_launch_changes_class_of_earlier_launch`).

**Cause.** An executor reused the class object, and kept the attributes that the new pickle lacked.

**Fix.** Each task first reduces the class to its skeleton. A new class per task would make Numba compile again for each.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_a_class_attribute_of_another_launch_is_removed`.
