# A node with a full file system got its shards back at once

- **Found by:** earlier records, as a lead.
- **Symptom:** The shards returned 0.26 s after the evacuation, with the disk still full.
- **Cause:** The space that was reserved for the next write counted as space that the node already had, so a measurement during
  that write ended the shortage.
- **Fix:** Writes in progress do not count.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_write_in_progress_does_not_count_as_room_on_a_full_file_system`.
