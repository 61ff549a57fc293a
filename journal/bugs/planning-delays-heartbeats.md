# Planning delayed the heartbeats of a node

**Found by.** a test at the counts of a 30 TB job.

**Symptom.** Two different large expressions made the coordinator evict every healthy node.

**Cause.** A node admitted up to 64 tasks per executor in one turn of its event loop, and the inputs of one task can take any time to find.

**Fix.** Admission pauses after 50 ms. If a tick is 50 ms late while the node plans tasks or requests their inputs, a signal handler sends the heartbeat.

**Failed attempts.** See [the decision](../decisions/planning-cost.md#heartbeats).

**Cost.** One signal per 20 ms of a node's CPU time. During one long step the node reads no message, so its lease for side effects can still expire.

**Test.** `test_planning_of_one_task_outlasts_failure_timeout`, `test_random_programs_with_a_pause_after_each_admission`.
