# A task's `StopIteration` or frozen exception arrived with another type

**Found by.** Tests of error types, with and without scratch.

**Symptom.** `ro.map` raised `RuntimeError` for `StopIteration`, and a client with scratch `FrozenInstanceError` for a frozen dataclass.

**Cause.** `contextlib.contextmanager` assigns to `__traceback__`, and a generator converts a `StopIteration` that its own statements raise.

**Fix.** `primitives/contexts.py` has a `contextmanager` without either effect, for the contexts through which a task's error passes.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_error_of_a_task_keeps_its_type`.
