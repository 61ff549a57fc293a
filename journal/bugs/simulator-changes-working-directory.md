# A test failed after a simulation in the same process

**Found by:** a run of `make test` on two cores with Python 3.13

**Symptom:** `test_type_that_the_driver_cannot_import_is_substituted` got `ModuleNotFoundError` for `tests`.

**Cause:** The simulator's executors run in the test process, and `test_parts_of_a_shuffle_arrive_in_its_output` left it in `/proc`.
The product is not affected.

**Fix:** A fixture restores the working directory after each test. No test was changed.

**Failed attempts:** None.

**Cost:** None.

**Test:** those two tests in one process, the simulation first.
