# The options of a library that the iterator imported applied to earlier items

- **Found by:** the test of the function fixes (`item_settings_miss_late_import`). Release 0.3.0 has it too.
- **Symptom:** If the iterator of `map` first imported a library at a later item and set an option, the calls of earlier items silently got it.
- **Cause:** The client had no earlier options of that library to compare with.
- **Fix:** Earlier items get the options that an import gives, including those of Matplotlib's and Dask's configuration files.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_items_before_an_import_have_the_initial_options`.
