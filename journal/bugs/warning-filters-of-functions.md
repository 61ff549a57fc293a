# Functions missed warning filters

**Found by.** client test.

**Symptom.** `catch_warnings` in a function saw no filters, and a repeated line recorded nothing
(`function_does_not_see_ignore_and_always_filters`). A filter missed the class of a source module
(`error_filter_misses_warning_class_of_source_module`), whose exceptions could not be caught by class either.

**Cause.** Filters were sent only if one raised. A source module's classes were unrelated to the pickled ones.

**Fix.** A function that names `catch_warnings` gets all filters. Filters are loaded into the task's modules, whose classes
get the client's ids. Each `catch_warnings` block shows warnings anew.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/integration/test_client_settings.py`.
