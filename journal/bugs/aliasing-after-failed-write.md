# A failed or discarded write changed aliasing

- **Found by:** array test
- **Symptom:** Later selections of an opened variable were aliases (`failed_write_changes_aliasing`,
  `discarded_write_links_copy_to_dataset`).
- **Cause:** `is_opened_variable` was cleared on the Python object, before the launch. Arrays that read through
  `Register.fallback` did not count as sharing that register.
- **Fix:** The written state is part of `Value`, which is rolled back. A register that is a fallback is never written by
  a lazy copy.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_aliasing.py`: `test_program_with_failed_writes_equals_the_program_without_them`,
  `test_copy_stays_independent_after_a_discarded_write`.
