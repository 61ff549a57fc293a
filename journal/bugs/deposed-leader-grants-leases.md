# Leases of a deposed leader outlived the fence

- **Found by:** a lead without a script, reproduced in the simulator
- **Symptom:** A node that was cut off with the old leader could run tasks with effects for 2 s after later launches had started.
- **Cause:** The new leader assumed that no lease was granted after its election. The old one steps down only after its quorum timeout.
- **Fix:** The inherited deadline includes that timeout. After a pause, a leader grants none until a new entry has committed.
- **Failed attempts:** None.
- **Cost:** After a change of leader, launches with effects can wait 3 s longer.
- **Test:** `test_fence_covers_the_leases_of_a_deposed_leader`.
