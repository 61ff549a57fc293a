# The retry after thousands of repairs evicted every node

**Found by.** a test at the counts of a 30 TB job.

**Symptom.** 10,000 maps of an opened archive were assigned one at a time. The next function raised `NodeLostError` after 45 s (`retry_after_many_repairs_evicts_healthy_nodes`).

**Cause.** Every 48 patches became one more step of a `Graph`, and each region visited every step and patch, in the event loop of the node too.

**Fix.** New patches extend the last step, whose `PatchIndex` finds those near a region. A view of few patches drops the others, so `x[i] = x[i - 1] + x[i + 1]` extends that step too. `plan_demands` visits only the steps that a region reads. The script takes 1.3 s.

**Failed attempts.** See [the decision](../decisions/planning-cost.md).

**Cost.** A program that mixes regions of many earlier copies has up to three times as many terms.

**Test.** `test_task_does_not_visit_the_patches_of_other_maps`, `test_random_assignments_to_an_archive_equal_numpy`.

**The same kind.** With another stored map for each repair, an assignment visited every earlier one (21 ms at 3,000, under a profiler), and the 4,100th exceeded `HARD_TERM_LIMIT`.
From the 65th operand on, each 48 small patches are copied into one array. 10,000 such repairs take 1.9 ms each. The test is `test_distinct_stored_repairs_share_few_versions`.
