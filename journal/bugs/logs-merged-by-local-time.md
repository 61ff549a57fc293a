# `reorder logs` merged by local time

- **Found by:** earlier records, as a lead
- **Symptom:** Lines from hosts in different time zones were hours out of order.
- **Cause:** Servers logged local times without an offset.
- **Fix:** They log UTC, with the suffix `Z`.
- **Failed attempts:** None.
- **Cost:** Lines that an earlier release wrote keep their local times.
- **Test:** `test_log_times_do_not_depend_on_the_time_zone`.
