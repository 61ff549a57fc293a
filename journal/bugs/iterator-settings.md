# The calls of `map` missed the settings that the iterator of their items changes (partly open)

- **Found by:** test of notebook programs
- **Symptom:** If a generator of items set an environment variable, the working directory or a library's option for each item,
  all calls got the last value (`map_ignores_settings_of_item_generator`).
- **Cause:** Settings belong to a launch, and are captured after the iteration.
- **Fix:** The client compares them at each item. An item carries those that differ from the launch's, and they apply during its call.
  A package that reads a variable on import still does so once per executor.
- **Open:** The globals of installed packages are as after the last item.
- **Failed attempts:** Capturing those at each item passed their test, and was undone. Beside a package with a table of 20,000 entries, 2,000 items took 8.0 s
  instead of 2.2 s although nothing changed. Finding the packages also needs another pickle of the function, which changed the draws of a seeded generator.
- **Cost:** Up to about 50 µs per item of a generator. A task imports each library whose options differ for its item.
- **Test:** `tests/integration/test_item_settings.py`. `test_each_call_has_the_package_state_of_its_item` is an expected failure.
