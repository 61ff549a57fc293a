# Stored bytecode ran on another Python version

**Found by.** operator test.

**Symptom.** After an upgrade of Python, reading an unstored result crashed the executors
(`python_upgrade_runs_stored_bytecode`).

**Cause.** The pickle did not record the version.

**Fix.** It does, and loading it elsewhere raises `RuntimeError`. Pickles of 0.3.0 have no version, and are not checked.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_bytecode_of_another_python_version_is_not_loaded`.
