# The exit freed a saved accumulator that began as a constant

- **Found by:** the third test of the client's fixes.
- **Symptom:** A local was saved as `ro.zeros`, updated in place and saved again. An unrelated global had its shape, and the exit freed the local.
- **Cause:** Any array of its shape succeeds a constant, and `find_exit_keys` took such a successor for a replacement.
- **Fix:** Only an array that was computed from the saved one, or uploaded after a read of it, replaces it at the exit.
- **Failed attempts:** None.
- **Cost:** After a final replacement of a saved constant that the driver cannot trace, the exit keeps the constant too.
- **Test:** `test_exit_keeps_a_saved_accumulator_that_began_as_a_constant`.
