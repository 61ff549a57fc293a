# Both copies of a shard were on one host or in one failure domain

- **Found by:** histories of clients' requests under faults, and a reading of the placement code.
- **Symptom:** One crash of a host or a rack lost committed and durable arrays, while `reorder status` said that the copies survive it. Four triggers:

  | Trigger | Cause |
  | --- | --- |
  | One host of two equal racks is demoted | The 60% rule counted only the members that hold shards, so the other rack lost its label |
  | The disks of one of two hosts fail | The evacuation counted nodes, not hosts. That of a full disk counted hosts, not domains |
  | A host leaves a cluster of unequal hosts | A new pair passed the weaker test that is meant for a pair which exists already |
  | All nodes with a data directory are in one rack | The required holder replaced the only holder outside that rack |

- **Cause of the kind:** Five heuristics choose holders, and each had its own idea of "separate". Nothing checked the result.
- **Fix:** `HostTopology.are_copies_separated` is the one definition. `update_shard_map` ends with a pass that enforces it on every shard, together with the
  required data directory, and the relief of a full disk uses it too. The topology counts the members that drain for a while, and not those that leave.
  `can_move_shards` decides for a demotion, a failed disk and a full disk alike. `reorder status` reads the exposed domains from the map.
- **The same mistake elsewhere:** The relief of a disk ignored the jobs on one host, and a job of several hosts did not count on hosts with a label.
- **Rejected:** Refusing every drain that changes the labels is shorter, but then two racks of two hosts can never evacuate a failed disk. Counting the leaving members too would
  put a copy of everything on the last host of a rack that the operator is emptying, and the drain would fail for space.
- **Cost:** While a host of a small rack is demoted, the rest of that rack bounds the capacity. If the disks of a whole host of two fail, its shards stay, and what needs those disks raises.
- **Not changed:** A pair that a departure has made neighbors stays until the next join, because no host has moved into another rack.
- **Tests:** `tests/unit/test_failure_domains.py` and `test_evacuation_keeps_the_copies_in_two_domains`. `tests/placement_checker.py` states the invariant independently, and the simulator applies it to the map of every epoch.
