# A function stored by 0.3.0 crashed executors of another Python version

**Found by.** operator test.

**Symptom.** Reading its result crashed the executors.

**Cause.** Those pickles record no version.

**Fix.** `has_native_bytecode` checks the opcodes and their cache lengths before the code is loaded, and a mismatch raises.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/integration/test_unnamed_state.py`.
