# Object arrays with equal elements share them in the client (open)

- **Found by:** the test of the function fixes (`computed_element_aliases_object_array`). Release 0.3.0 has it too.
- **Symptom:** A change to an element of `deepcopy(array).compute()` silently changes `array`, also for later tasks.
- **Cause:** An object array is a pickle, and the client caches the loaded elements by its bytes.
- **Fix:** Open. The array would have to track the identity of each element through every operation.
- **Failed attempts:** Loading separate elements for each new array. For a class without `__eq__`, `asarray(values) == asarray(values)` became
  false, and the deep copy still shared the payload of its original.
- **Cost:** None.
- **Test:** `test_a_deep_copy_of_an_object_array_has_its_own_elements` and `test_equal_object_arrays_have_their_own_elements` are
  expected failures.
