# A node's crash destroyed the uploads that it was completing

**Found by** killing processes during a publication to MinIO, after [tasks had begun to complete uploads](../decisions/requests-in-tasks.md). No release has this bug.

**Symptom.** The plan was undone, and the old store remained. After the loss of a node, `to_zarr` would therefore have raised `FileNotFoundError`.

**Cause.** If the connection closes during a completion, MinIO can end with neither the object nor its parts. Every later completion gets `InvalidPart`.

**Fix.** A write whose plan was undone after tasks had sent its completions is repeated as a new transaction, up to four times in all. One that has lasted a day is not,
because its uploads may have expired. With a node killed at the first completion, one of three writes to MinIO needed a second attempt, and all three were right.

**Rejected.** Running the tasks again in the same staging area: a suspended client that undoes the first plan would delete the objects of the second.
Leaving the completions to the client on MinIO: other services may behave alike.

**Cost.** On such a service, a crash within the publication repeats the whole write.

**Tests.** `test_write_is_repeated_if_a_completion_has_destroyed_its_upload`, `test_write_that_loses_an_upload_in_each_attempt_is_discarded`.

## The launch's timeout did the same

**Found by** a test that slowed MinIO to 20 completions per second. After 60 s the client cancelled the launch although it was advancing, which destroyed uploads in each of the four attempts.

**Fix.** A task begins no request after 10 s and returns its results, and the client launches again while there is progress. The timeout remains for a task that does not return.
The tasks of a launch together start with 128 requests in flight, and send more only while the store answers within a second, because a request's own timeout closes its connection too.

**Cost.** Three or four groups of requests in sequence instead of one. The gains in the decision's tables were measured before this change.

**Test.** `test_tasks_return_their_results_before_the_launch_times_out`.
