# Each caught error replaced the executors

**Found by.** A count of new processes per main job: every executor was replaced once or twice.

**Symptom.** After any caught error, each executor that had ever run a function which is not provably self-contained was replaced, even
if that launch had long retired. It lost its imports, its heap and its page tables.

**Cause.** The driver cancels all tasks with the least task key, and the nodes took its sequence number, 0, for the first discarded launch.

**Fix.** `Squash.first_discarded_sequence` names the oldest launch that is undone. It stays 0 for a rollback of retired launches, and
after dispatches were undone without a `Squash`, because their sequence numbers are then unknown.

**Failed attempts.** None.

**Cost.** None. An executor that ran a discarded prediction of such a function is still replaced.

**Test.** `test_a_caught_error_keeps_the_executors_that_ran_only_retired_launches`.
