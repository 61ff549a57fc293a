# A small elementwise result was refused where a large one was not

- **Found by:** an unconfirmed lead, that tiny clusters refuse `count` and `pad`.
- **Symptom:** With 4 MiB stored in a capacity of 4.5 MiB, xarray's `count()` and `sum()`, and `(x > 0).sum()`, raised
  `ClusterMemoryError`. A slightly larger array worked. `pad` was not refused in six modes, for stored arrays of 30% to 90% of the
  capacity or files of up to four times it.
- **Cause:** The shorter path for aligned operands did not compare a result of at most 1 MiB with the free capacity, so it never became an
  expression. The capacity tests patched that threshold to 0.
- **Fix:** The threshold is removed.
- **Failed attempts:** None.
- **Cost:** One call of `get_free_bytes` per small launch.
- **Test:** `test_small_result_that_does_not_fit_stays_an_expression`.
