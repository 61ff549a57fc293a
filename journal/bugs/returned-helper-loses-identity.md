# A function that a task returned after a closure lost its identity

- **Found by:** test of the second fixes (`returned_function_loses_identity_after_closure`).
- **Symptom:** For the result `(lambda: model(), model)`, `model` was a copy, so `is` and dictionary lookups failed.
- **Cause:** 08cb84a keeps a closure's helper a copy if the pickles of its globals differ, and pickle reuses that copy for every later
  occurrence. The pickles of a SciPy distribution or a dataset differ after a round trip without any change.
- **Fix:** A function that the result also holds outside any function is the script's own, whatever the order.
- **Failed attempts:** A trial pickle found those functions, but ran `__getstate__` twice (`returned_closure_pickles_result_twice`). The
  search now follows the garbage collector's references, so it misses the elements of an object array. That stays open
  (`function_in_data_frame_loses_identity`; an expected failure).
  Entering object arrays restored the identity, and was undone. The closure shares that function, so it silently returned the client's
  value of a global that its task had assigned, whereas the copy gives the right one.
- **Cost:** A result with such a closure is traversed twice. That function has the client's globals, as before 08cb84a.
- **Test:** `test_a_helper_that_is_also_returned_is_the_function_of_the_script`. Expected failures:
  `test_a_helper_in_a_returned_object_array_is_the_function_of_the_script`, `test_a_helper_in_a_returned_data_frame_is_the_function_of_the_script`.
