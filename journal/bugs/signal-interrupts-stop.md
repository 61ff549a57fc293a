# A signal during the stop hid a failed save

- **Found by:** fourth operator test.
- **Symptom:** After a second Ctrl-C or SIGTERM, the command exited with status 0 (`signal_during_stop_hides_failed_save`).
- **Cause:** The interrupt left the wait for the launcher before the report, and was suppressed like the first.
- **Fix:** Once the stop has begun, these signals only print a message.
- **Failed attempts:** None.
- **Cost:** A second Ctrl-C no longer ends the wait.
- **Test:** `test_signal_does_not_interrupt_a_stop`.
