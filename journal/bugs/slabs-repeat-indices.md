# Each slab of a launch repeated its indices

**Found by.** a test at the counts of a 30 TB job.

**Symptom.** A monthly quantile of 350,000 maps took the client to 13 GB (`grouped_quantile_repeats_indices_in_every_slab`).

**Cause.** The 2.8 MB of indices were inline in each of 3,900 stages.

**Fix.** Indices are an `IndexPayload`, which travels once by digest. Stored descriptions keep them inline, so their format is unchanged. The largest process takes 0.5 GB.

**Failed attempts.** None.

**Cost.** Over 512 indices are sent to every node, and not only to those with tasks.

**Test.** `test_launch_in_slabs_has_the_indices_of_its_selection_once`.
