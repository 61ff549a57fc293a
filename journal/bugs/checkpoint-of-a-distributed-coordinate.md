# A published DataArray with a distributed coordinate was in no automatic checkpoint

- **Found by:** a test of the fix for [published NumPy variables](published-numpy-variables.md).
- **Symptom:** `close()` raised `ClusterError` for that name, with an `AttributeError` as its cause, and the next cluster could not resume it.
- **Cause:** A checkpoint rebuilds the object from arrays that belong to no session. The constructor of `DataArray` copies its coordinates, and a copy is a launch.
- **Fix:** Nothing writes to those arrays, so they are their own copies.
- **Cost:** None.
- **Test:** `test_automatic_checkpoint_has_a_data_array_with_a_distributed_coordinate`.
