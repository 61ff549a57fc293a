# An unrelated array took the disk space of a durable update

- **Found by:** test of the last cluster fixes.
- **Symptom:** An update of 8 MiB was rolled back by `ClusterMemoryError`, although it fitted on disk
  (`exit_with_large_local_loses_rebound_update`).
- **Cause:** The commit first tries to save all live arrays, and a node writes the newest first. A larger one filled the disk, and its
  segments stayed, so the fallback to the required arrays failed too.
- **Fix:** The required versions are saved by a command of their own, before the others. When a command fails, the segments that only
  it has needed count as write-behind again, so a later write can delete them while their blocks are in memory.
- **Open:** Such a segment stays if memory pressure or a restart of the node has evicted its block since
  (`restart_pins_segments_of_unsaved_array`, from the test of this fix), or if the command has succeeded on that node. A later
  update that needs more disk space than the last then raises `ClusterMemoryError`
  (`test_failed_request_releases_the_segments_of_evicted_blocks`). A fix needs a way to read blocks back into memory.
- **Failed attempts:** With the separate command alone, the partly saved array failed the next update that was larger.
- **Cost:** One more round trip in a durable commit that has both kinds. Each such commit writes the deleted segments again if they fit.
- **Test:** `test_unrelated_array_does_not_take_the_disk_space_of_a_durable_update`,
  `test_failed_request_releases_only_the_segments_that_no_other_request_needs`.
