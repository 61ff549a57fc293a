# Functions shared read-only tiles

**Found by.** client test; client leads.

**Symptom.** LAPACK overwrote a cached NumPy operand (`failed_task_corrupts_cached_numpy_operand`). A handler turned Numba's
rejection of a read-only tile into NaN (`handler_in_function_turns_read_only_tiles_into_nan`). The second call with copies
repeated output and changes of state (`retry_with_copies_repeats_output_and_state_changes`).

**Cause.** Tiles were views with the read-only flag, which compiled code either ignores or rejects.

**Fix.** A function that is not provably stateless gets private copies. A function with an exception handler is not
stateless. Broadcasts and sliding windows of over 16 MiB stay views, because a copy could exhaust the memory.

**Failed attempts.** None.

**Cost.** One copy per tile and operand.

**Test.** `tests/integration/test_library_state.py`.
