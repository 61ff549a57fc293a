# A source whose transfers failed hid the copy of a former holder

- **Found by:** the simulator, scenario `unhealthy_hosts`, seeds 86 and 426
- **Symptom:** One host killed its transfer processes, and a launch raised `NodeLostError` after `recovery_timeout`, although a healthy member had the block.
- **Cause:** The link failures evicted the healthy holder of a shard, which rejoined as its last former holder. After the demotion of the faulty host,
  the new holders asked that host first. A failed read was repeated only from the holders, which lacked the block, so each epoch ended with the same report.
  The faulty host could not be evicted either, because no holder had a complete copy.
- **Fix:** Nodes and the driver repeat a failed read of a committed block from the former holders too, as they already did after `Missing`.
- **Failed attempts:** None.
- **Cost:** One more request for each former holder, only after a failed read.
- **The eviction:** The leader chose the end with more failed links, or the only one that it could evict. In 20 of 60 seeds of `tests/simulation/test_failing_transfers.py`
  that removed one or more healthy nodes. An end that has reported a killed transfer process within 10 s is now the only candidate. Nothing tells apart the ends of a link that is broken in the network.
- **Test:** `test_failed_read_is_repeated_from_a_former_holder`.
