# A Numba function mixed old and new globals

**Found by.** client test.

**Symptom.** Tiles of one launch differed (`numba_function_mixes_old_and_new_global`).

**Cause.** Numba returned the executor's earlier dispatcher with the same UUID.

**Fix.** Its memo is cleared before a new pickle is loaded.

**Failed attempts.** None.

**Cost.** A compilation after each change of a global.

**Test.** `tests/optional_packages/test_numba_functions.py`.
