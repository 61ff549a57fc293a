# A draining node whose links broke was never evicted

- **Found by:** `test_node_that_no_large_packet_reaches_is_evicted_after_one_timeout`, when the first probe of links demoted that node.
  The simulator then showed it for a plain drain, in 4 of 4 seeds.
- **Symptom:** An epoch for each failed link, without end, and `NodeLostError` after `recovery_timeout`.
- **Cause:** A new primary reports its repair only after it has the kept results of the previous one, and asked for them again in each epoch.
  The leader evicts a node for its links only if those reports show other copies. Each waited for the other.
- **Fix:** A node asks no peer for results whose link failed in its previous epoch.
- **Cost:** After one passing failure of that link, the results that had not moved are computed again.
- **Test:** `test_draining_node_whose_links_break_is_evicted` in `tests/simulation/test_slow_links.py`.
