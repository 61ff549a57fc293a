# The calls of `map` missed the settings that the iterator of their items changes

- **Found by:** test of notebook programs
- **Symptom:** If a generator of items set an environment variable, the working directory or a library's option for each item,
  all calls got the last value (`map_ignores_settings_of_item_generator`).
- **Cause:** Settings belong to a launch, and are captured after the iteration.
- **Fix:** The client compares them at each item. An item carries those that differ from the launch's, and they apply during its call.
  A package that reads a variable on import still does so once per executor.
- **Failed attempts:** None. Raising instead would refuse a generator that yields inside `with rasterio.open(...)`.
- **Cost:** Up to about 50 µs per item of a generator. A task imports each library whose options differ for its item.
- **Test:** `tests/integration/test_item_settings.py`.
