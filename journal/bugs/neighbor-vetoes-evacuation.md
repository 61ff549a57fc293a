# A second node on a full file system prevented the evacuation of the first

- **Found by:** third operator test.
- **Symptom:** With `--count 2` on a full disk, every durable update raised `ClusterMemoryError`, although the other hosts had
  room (`full_disk_of_host_with_two_nodes_fails_durable_updates`).
- **Cause:** The second node had not failed a write yet, so it counted as a receiver without room.
- **Fix:** Members of the same host that lack the room are evacuated together with the full one, until the file system has
  room for the shards of all of them.
- **Failed attempts:** At first they returned when the full node's shortage ended. The space that its neighbor had released ended
  it, so the shards moved away and back every 3 s (`full_disk_with_two_nodes_is_evacuated_repeatedly`). The sum was then taken per host,
  so nodes with separate disks, each smaller than the sum, never got their shards back. Nodes now report their device number.
- **Cost:** File systems without a block device, such as ZFS datasets, count as one per host. A new leader does not know the sum, so the shards can
  move once more.
- **Test:** `test_nodes_on_one_full_file_system_give_up_their_shards_together`,
  `test_shards_return_to_a_shared_file_system_only_if_it_has_room_for_all_its_nodes`,
  `test_shards_return_to_separate_disks_of_one_host_that_each_have_room_for_their_node`.
