# The exit freed a saved array beside another of its shape

- **Found by:** the third test of the driver's fixes.
- **Symptom:** `main()` read its saved `weights`, and updated a saved global of the same shape. After the exit `weights` was gone.
- **Cause:** Every array written after a read is a successor, and any held successor of the same shape counted as a replacement.
- **Fix:** A saved array replaces no other, and a successor by a read counts only if it has uploaded data.
- **Failed attempts:** None.
- **Cost:** After a final `x = linspace(0, x.max().item(), len(x))`, the exit keeps the old value too.
- **Test:** `test_exit_keeps_a_saved_array_beside_another_of_its_shape`.
