# A captured `scipy.stats.Normal` became the standard normal

- **Found by:** test of notebook programs
- **Symptom:** `cdf`, `pdf` and `icdf` ignored `mu` and `sigma` in tasks, without an error
  (`captured_scipy_normal_loses_parameters`).
- **Cause:** pickle calls `__new__` without arguments, for which this class returns an instance of another class.
- **Fix:** `allocate_instance` checks the class of the new object, for captured values, items and results.
- **Failed attempts:** None. Always bypassing `__new__` was rejected, because singletons depend on it.
- **Cost:** None measured.
- **Test:** `tests/integration/test_library_objects.py`: `test_a_distribution_keeps_its_class_and_parameters`.
