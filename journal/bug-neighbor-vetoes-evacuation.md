# A second node on a full file system prevented the evacuation of the first

- **Found by:** third operator test.
- **Symptom:** With `--count 2` on a full disk, every durable update raised `ClusterMemoryError`, although the other hosts had
  room (`full_disk_of_host_with_two_nodes_fails_durable_updates`).
- **Cause:** The second node had not failed a write yet, so it counted as a receiver without room.
- **Fix:** Members of the same host that lack the room are evacuated together with the full one, until the file system has
  room for the shards of all of them.
- **Failed attempts:** At first they returned when the full node's shortage ended. The space that its neighbor had released ended
  it, so the shards moved away and back every 3 s (`full_disk_with_two_nodes_is_evacuated_repeatedly`).
- **Cost:** Nodes with separate full disks on one host also wait for that sum. A new leader does not know it, so the shards can
  move once more.
- **Test:** `test_nodes_on_one_full_file_system_give_up_their_shards_together`,
  `test_shards_return_to_a_shared_file_system_only_if_it_has_room_for_all_its_nodes`.
