# A retry ignored an attribute added to NumPy

**Found by.** client test.

**Symptom.** Assigning `np.trapz` did not repair a failed launch (`retry_ignores_function_added_to_numpy`).

**Cause.** The cached manifest listed only the attributes that had existed.

**Fix.** The cache key includes the sizes of the modules and of the classes that take accessors.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_a_function_added_to_numpy_reaches_the_retry`.
