# A second node on a full file system prevented the evacuation of the first

- **Found by:** third operator test.
- **Symptom:** With `--count 2` on a full disk, every durable update raised `ClusterMemoryError`, although the other hosts had
  room (`full_disk_of_host_with_two_nodes_fails_durable_updates`).
- **Cause:** The second node had not failed a write yet, so it counted as a receiver without room.
- **Fix:** Members of the same host that lack the room are evacuated together with the full one.
- **Failed attempts:** None.
- **Cost:** The space that both release can end the shortage, so the shards can return and move again while the disk stays nearly
  full.
- **Test:** `test_nodes_on_one_full_file_system_give_up_their_shards_together`.
