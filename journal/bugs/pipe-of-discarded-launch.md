# A discarded launch consumed a pipe

**Found by.** earlier records.

**Symptom.** The record was gone after the rollback (`discarded_launch_consumes_pipe`).

**Cause.** Confinement allowed every open for reading.

**Fix.** Opening a pipe or a device through Python stops the task like any effect.

**Failed attempts.** None.

**Cost.** One `stat` per open.

**Test.** `tests/integration/test_function_files.py`.
