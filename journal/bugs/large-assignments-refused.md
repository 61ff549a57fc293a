# Assignments that did not fit were refused

- **Found by:** random programs on clusters that are smaller than their data.
- **Symptom:** `x[:, rows, columns] = 0`, `x[:] = x + 1` and `x += x % 3` on a stored array of 60% of the capacity raised `ClusterMemoryError`, even with
  scratch. So did `out[month::4] = archive[month::4]` on a `zeros_like(archive)` that does not fit, and `special.erf(x, out=x)` on a stored array.
- **Cause:** A patch was kept only over a file. For any other array the assignment stored its changed blocks, which for a series are all of them.
  A stored base also skipped scratch, and a value that was itself an expression skipped the fallback for stored operands.
- **Fix:** An assignment plans the stored form first, and asks admission. If that would refuse it, a partial write keeps a patch, and a whole write goes to
  scratch or stays an expression. A patch that reads a file is stored if it takes at most half of the free capacity and the array was stored, so a small
  repair does not make that array depend on a file. A value that can fail runs at its line without being stored. Other ufuncs treat stored operands like files.
- **Failed attempts:** That last change was [undone once](large-ufunc-results-refused.md), because loops took exponential time. Chains of functions have
  since [become one graph](function-chain-is-exponential.md), and `out=x` without `where=` no longer makes `x` a second operand. A test counts the runs of 14 lines.
- **Cost:** None for assignments that fit. A patched array keeps the blocks that it has overwritten, until a later write has the capacity to store it whole.
- **Test:** `tests/integration/test_large_assignments.py`, and `test_update_of_a_stored_array_needs_no_storage` in `tests/integration/test_large_ufuncs.py`.
