# An unrelated array rolled back the update of a saved array

- **Found by:** the third test of the driver's fixes.
- **Symptom:** After a read of a saved `x` and the creation of an array that did not fit on disk, `x = x + 1` raised `ClusterMemoryError`.
- **Cause:** Every array written after a read had to reach the disk before the drop of `x` could commit.
- **Fix:** If a new array of the shape of `x` was computed from `x`, only those with uploaded data have to. The others are saved if they fit.
- **Failed attempts:** Withholding the drop was rejected, because a loop would leave one old value on disk in each iteration.
- **Cost:** None.
- **Test:** `test_update_needs_disk_for_a_later_array_only_if_it_was_uploaded`.
