# A read-only client could not read a checkpointed name after a restart

- **Found by:** a review of the [uploaded NumPy variables](published-numpy-variables.md).
- **Symptom:** After a restart with `checkpoint=url`, the writing client read a large NumPy variable, and a read-only client got `DataLostError`.
- **Cause:** Only the driver can refill lost blocks.
- **Fix:** After that error, the reader evaluates its selection over the cluster's checkpoint, if that has the digest of the name. This covers distributed variables too.
- **Remains:** Each such read first waits for `data_loss_timeout`. Without a checkpoint, the variable needs a durable sync.
- **Test:** `test_reader_takes_the_variables_that_a_restart_has_lost_from_the_checkpoint`.
