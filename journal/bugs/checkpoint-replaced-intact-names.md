# The loss of one array replaced intact names by their checkpoint

- **Found by:** black-box tests with power cuts
- **Symptom:** After any `DataLostError`, `get_published` freed the durable copies of every unchanged name. If the checkpoint lacked an
  object, the values were gone. It could also raise for an intact name, or fail for good after a prune.
- **Cause:** It published all such names again as references, without asking which had lost a block.
- **Fix:** `connect` registers the checkpoint for refills. After a loss, `get_published` reads one element of each block of that one name, which
  refills it. Only if that raises, and the checkpoint has its objects, is the name resumed by reference.
- **Failed attempts:** None.
- **Cost:** The first `get_published` of a name after a loss reads from each of its blocks, and can wait for `data_loss_timeout`.
- **Test:** `test_loss_of_another_array_leaves_a_durable_name_in_the_cluster`, `test_lost_name_that_no_refill_covers_is_resumed_by_reference` and
  `test_name_is_resumed_after_a_crash_of_a_cluster_with_a_data_directory`.
