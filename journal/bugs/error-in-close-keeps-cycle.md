# An error in `close()` freed the successor of an array in a reference cycle

- **Found by:** the third test of the driver's fixes.
- **Symptom:** A saved `DataArray` with an accessor was rebound, and `close()` raised a deferred error. Only the old value stayed.
- **Cause:** `Session._disconnect` held all registers during the garbage collection that should have dropped the old array.
- **Fix:** It takes them after that collection.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_close_that_raises_the_error_of_a_task_keeps_the_successor`.
