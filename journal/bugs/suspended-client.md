# A suspended client got NodeLostError from a healthy cluster

- **Found by:** fault histories.
- **Symptom:** Long tiles never finished (`suspended_client_gets_node_lost_error`).
- **Cause:** Each detachment killed the running tiles after 2 s, and counted as a failure without progress.
- **Fix:** Tiles without effects keep running for a silent driver, and a reattachment to the same members is no failure.
- **Failed attempts:** None.
- **Cost:** After a client's host dies silently, its running tiles can take their cores for 10 minutes or until the next client
  attaches.
- **Test:** `tests/simulation/test_stale_effects.py`.
