# An update through the client ended an array's durability

- **Found by:** earlier records, third history test, third test of changes.
- **Symptom:** After `x = ro.asarray(f(x.compute()))` on a durable `x`, `close()` freed the new array and a full disk left it
  unsaved, if its shape had changed or another launch preceded the drop.
  So did `x = ro.linspace(0, x.max().item())`, NumPy values that travel as literals (`update_through_client_is_not_durable`), and
  an update of a saved constant that changes its shape (`successor_of_durable_constant_is_freed_at_close`).
- **Cause:** The lineage of a version ended at a read, and a constant has no version.
- **Fix:** `driver/core/lineage.py` records the durable arrays that the client has read, directly or through a result. Every array that
  is written later succeeds them, unless it is an expression over a file. A constant or a file reference is traced by the identity of
  its payloads. The exit of the interpreter keeps the old array too if the successor may be unrelated.
- **Failed attempts:** Counting only uploads missed literals and arguments.
- **Cost:** An unrelated later array is also saved when such an array is dropped. It then outlasts `close()`, and on a full disk the
  drop raises `ClusterMemoryError` once.
- **Test:** `test_close_keeps_an_update_through_the_client_that_changes_the_shape`,
  `test_close_keeps_a_successor_that_is_created_from_values_in_the_client`, `test_close_keeps_a_successor_of_a_constant_that_has_another_shape`,
  `test_exit_keeps_a_saved_array_and_a_successor_that_may_be_unrelated`, `test_update_through_the_client_that_does_not_fit_on_disk_is_rolled_back`.
