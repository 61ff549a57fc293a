# A stop request reached a slot whose task had finished

- **Found by:** the simulator, scenario `stragglers`, seed 107.
- **Symptom:** `KeyError` in `stop_task`. The executor pool of a real node has the same lookup.
- **Cause:** The outputs of a winning backup arrive in a transfer callback, outside `Scheduler.handle_event`. The callback queues a `StopTask`
  for the original attempt, which the next event or `advance` returns. If that event was the end of the same attempt, the slot was already idle.
  Any other callback that cancels a running task had the same race.
- **Fix:** The scheduler discards the queued `StopTask` of a slot when it vacates the slot.
- **Failed attempts:** None. Ignoring idle slots in the pool was rejected, because it would hide other scheduling errors.
- **Cost:** One check for an empty list per task.
- **Test:** `test_original_that_finishes_before_the_next_advance_is_not_stopped`.
