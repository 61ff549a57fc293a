# A durable array stayed unreadable after a lost value was assigned to it

- **Found by:** fault histories.
- **Symptom:** See `assigned_durable_array_is_reported_lost_after_restart`.
- **Cause:** Only an awaited commit rolls the assignment back, and reads await none.
- **Fix:** A read or a task that finds a block lost requests that commit if a durable array has been written.
- **Failed attempts:** The first fix covered only reads, so `x.mean()` raised at every retry (`reduction_reports_durable_array_as_lost`,
  found by the fourth history test). Covering tasks then also undid the assignment of a saved value during a temporary outage
  (`temporary_outage_rolls_back_assignment`), so only unsaved blocks count. Another array's update still caused that rollback
  (`outage_rolls_back_assignment_beside_update`, found by the test of the last fixes). Requiring as many members as the client had
  ever seen missed a new client and spare nodes (`outage_rolls_back_assignment_of_new_client`, found by the last history test). The
  coordinators now report in each view whether a former holder of an unrepaired shard is absent.
- **Cost:** One more field in `View`. If such a node never returns, only `sync()` restores the array. That is open:
  `test_smaller_cluster_restores_a_durable_array_that_was_assigned_a_lost_value`. A replacement under a new name
  (`replaced_node_leaves_saved_array_unreadable`) looks exactly like a spare node during an outage, where restoring would undo returned assignments.
- **Test:** `test_failed_read_restores_a_durable_array_that_was_assigned_a_lost_value`,
  `test_failed_task_restores_a_durable_array_that_was_assigned_a_lost_value`, `test_outage_keeps_the_assignment_of_a_saved_value`.
