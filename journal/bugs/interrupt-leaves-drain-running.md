# Ctrl-C did not cancel `reorder drain`

- **Found by:** earlier records, as a lead
- **Symptom:** The command printed `Aborted!`, and the nodes left all the same.
- **Cause:** Only a `ClusterError` sent the cancellation.
- **Fix:** An interrupt ends the request in progress, and then sends it too.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_interrupt_cancels_a_drain`.
