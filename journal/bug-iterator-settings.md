# The calls of `map` miss the settings that the iterator of their items changes (open)

- **Found by:** test of notebook programs
- **Symptom:** If a generator of items sets an environment variable, the working directory or a library's option for each item,
  all calls get the last value (`map_ignores_settings_of_item_generator`).
- **Cause:** Settings belong to a launch, and are captured after the iteration.
- **Fix:** None. A package reads variables on import, so per-item values need an executor per item.
- **Failed attempts:** None was run. Refusing every generator would break programs of release 0.3.0. What remains to try is to
  compare the settings at each item and raise. That must exempt the changes of an import inside the generator, and those that the
  function does not use.
- **Cost:** None.
- **Test:** `test_each_call_has_the_environment_variable_of_its_item`, an expected failure.
