# A backup without hard links exceeded `disk_limit` after its restore

- **Found by:** earlier records, as a lead.
- **Symptom:** After `cp -r` of a cluster with ten snapshots, each node used three times its `disk_limit`. All arrays were intact,
  but every durable commit raised `ClusterMemoryError`.
- **Cause:** The names of a shared block are hard links, and the copy had a file for each.
- **Fix:** A node that starts with more than a stop can have saved links the equal files again.
- **Failed attempts:** None.
- **Cost:** That start reads the duplicates. A copy that exceeds `disk_limit` by less than the node's memory keeps its duplicates,
  and gets the higher limit of an ordinary save.
- **Test:** `test_copy_without_hard_links_gets_them_back_if_it_exceeds_the_disk_limit`.
