# A publication hung in the deletion of its manifests

**Found by** the main job on 466 machines. Its second run spent over 220 s in the publication, and was stopped.

**Cause.** The client deleted one manifest per task, in batches of 1,000. SeaweedFS deletes the keys of a request one at a time, which took 45 ms each there,
also for an absent key. A batch outlasted the read timeout of 15 s, and each retry began at its first key.

**Fix.** A batch has 8 to 100 keys, and 32 are concurrent. [Tasks](../decisions/requests-in-tasks.md) delete the manifests and staged objects of a large write.

**Cost.** At least ten times the requests for a large deletion.

**Test.** `test_deletions_are_sent_in_short_batches`. The hang itself needs that latency between a gateway and its metadata server, and was not reproduced on one machine.
