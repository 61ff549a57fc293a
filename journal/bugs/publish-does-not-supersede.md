# A publish after another cluster's checkpoint was never written

**Found by** a test with two clusters on one checkpoint URL, after checkpoints were ordered without clocks. No release has this bug.

**Symptom.** A `publish` returned although no write was due. The final write then raised `SupersededError`, or the killed client reported nothing, and the next cluster resumed the old value.

**Cause.** A publish superseded only the checkpoints that this process had seen, and only a write or a connection looked at the store.

**Fix.** Each publish lists the manifests, and reads the catalog if they have changed. A later checkpoint of another writer is recorded as superseded, also in the store for the standby.

**Cost.** One listing per publish. A store that hangs delays one publish, and the final write, by 2 s. If the listing fails, the old behavior remains. If it takes longer than 2 s,
it can supersede a checkpoint that was written just after the publish had returned, and later publishes do not list again until it has ended.

**Test.** `test_publication_without_a_write_supersedes_the_checkpoint_of_another_cluster`.
