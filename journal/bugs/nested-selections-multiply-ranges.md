# Regridding an anomaly took minutes

**Found by.** a test at the counts of a 30 TB job.

**Symptom.** `interp` of a daily anomaly of 303 MB evicted healthy nodes (`interp_of_daily_anomaly_evicts_healthy_nodes`). It later passed in 19 s, so the cause had remained.

**Cause.** There were two. A selection of stored values has one range per run of indices, and nested ones multiply. And xarray sorts each coordinate first, which selected every map by its index, so each was a separate read, four times.

**Fix.** Stored operands of a formula are read in the ranges of its file. Consecutive indices are a slice, and adjacent chunks without gaps are one range. The script takes 2.6 s.

**Failed attempts.** The first fix alone did not change the time of the script. Only a profile showed the second cause.

**Cost.** None measured.

**Test.** `test_selections_of_an_anomaly_read_few_ranges`, `test_selection_without_leap_days_reads_one_range_per_gap`.

**The same kind.** A loop of `drop_isel` nested one selection per call, until the archive was refused. Selections along one axis are now composed (`test_repeated_selections_by_indices_do_not_nest`).
