# A launch raised while another thread imported a library

**Found by.** third client test.

**Symptom.** `AttributeError` for a partially initialized pint (`launch_during_import_in_other_thread_raises`). The same
held for xarray and for the libraries whose options travel.

**Cause.** A module is in `sys.modules` before its import ends.

**Fix.** `get_imported_module` skips such a module. The program cannot have changed its settings yet.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_a_launch_ignores_a_module_that_another_thread_is_importing`.
