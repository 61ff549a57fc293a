# The batch timer could submit a launch that was held for its consumer

- **Found by:** reading the code after one failure of `test_deferred_writer_runs_the_function_once`, whose assertion was not recorded.
- **Symptom:** A deferred function whose result does not fit ran twice per tile, and not once. The values were correct.
- **Cause:** The I/O thread read the hold deadline before it took the session's lock. The program could hold a launch in between.
- **Fix:** It reads the deadline under the lock.
- **Cost:** None.
- **Test:** `tests/integration/test_forwarding.py::test_timer_does_not_flush_a_launch_that_is_held_while_it_takes_the_lock`.
