# A function that uses ecCodes was refused after the client had called it

**Found by.** second client test.

**Symptom.** `PicklingError` for cffi's type cache (`eccodes_function_fails_on_cffi_type_cache`). b7238fd was correct.

**Cause.** cffi fills that weak dictionary through an alias, so its entries counted as the program's changes.

**Fix.** cffi and its parser are platform packages.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/optional_packages/test_cffi_functions.py`.
