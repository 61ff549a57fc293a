# A frozen dataclass arrived as `FrozenInstanceError`

- **Found by:** test of notebook programs
- **Symptom:** `except` for the task's exception missed it (`frozen_dataclass_exception_changes_type`).
- **Cause:** `contextlib.contextmanager` assigns `__traceback__`, and `add_note` assigns `__notes__`.
- **Fix:** The executor reports the exception whose assignment failed, and the client adds its note through `__dict__`.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_an_exception_may_be_a_frozen_dataclass`.
