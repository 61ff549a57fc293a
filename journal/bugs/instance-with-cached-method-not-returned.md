# A task could not return an instance whose class has a cached method

- **Found by:** the test of the function fixes (`instance_with_cached_method_cannot_be_returned`); exceptions by reading the code.
- **Symptom:** `ro.map` and `map_blocks(dtype=object)` raised a pickling error if a script's class used `cached_property`,
  `functools.cache`, `np.errstate` or `np.vectorize`. An exception of such a class lost its type.
- **Cause:** Results and exceptions carry their classes through cloudpickle, which rejects objects that a launch can send.
- **Fix:** If that pickle fails, a second one refers to the client's originals of the classes that the task has received. It is not
  the first choice, because the client may have freed a class that only a pickled operand holds.
- **Failed attempts:** None.
- **Cost:** Such a result is pickled twice. A result that itself holds a cached function of the script still raises.
- **Test:** `test_a_task_returns_and_raises_instances_with_decorated_methods` in `tests/integration/test_client_definitions.py`.
