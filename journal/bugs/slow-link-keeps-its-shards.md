# A host with a slow link kept its shards, or got them back after each eviction

- **Found by:** the main job on 160 separate machines, with one link limited.
- **Symptom:** At 50 Mbit/s the job took 3.8 times as long. At 10 Mbit/s it took 7.6 times as long, and the host was evicted four times.
- **Cause:** The leader measured only cores. On a link with a long queue, heartbeats wait behind array data, so the host is evicted as silent.
  That ends its transfers, its heartbeats pass again, and it joined at once: only an eviction for failed links had a quarantine.
- **Fix:** A [probe of the link](../decisions/slow-links.md), for a host that transfers wait for and for one that returns alone after an eviction.
  Each repeated eviction doubles the wait, whatever its cause.
- **Failed attempts:** See the decision. At first the driver did not know of a waiting node, and refused a launch that needed its capacity.
  A test of this fix found that. The leader now reports that storage (`tests/faults/test_repeated_evictions.py`).
- **Cost:** New messages between the leader and the nodes. A node that returns alone sends 6 MB first. A crash loop can keep a node out for 5 minutes.
- **Test:** `tests/simulation/test_slow_links.py`, and the simulator's scenarios `slow_links` and `slow_links_with_crashes`.
