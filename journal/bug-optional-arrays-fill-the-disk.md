# An unrelated array took the disk space of a durable update

- **Found by:** test of the last cluster fixes.
- **Symptom:** An update of 8 MiB was rolled back by `ClusterMemoryError`, although it fitted on disk
  (`exit_with_large_local_loses_rebound_update`).
- **Cause:** The commit first tries to save all live arrays, and a node writes the newest first. A larger one filled the disk, and its
  segments stayed, so the fallback to the required arrays failed too.
- **Fix:** The required versions are saved by a command of their own, before the others.
- **Open:** The segments of the partly saved array stay until it is dropped, so a later update that needs more disk space than the last
  raises `ClusterMemoryError`. The test has an expected failure for it.
- **Failed attempts:** None was made for the open case.
- **Cost:** One more round trip in a durable commit that has both kinds.
- **Test:** `test_unrelated_array_does_not_take_the_disk_space_of_a_durable_update`.
