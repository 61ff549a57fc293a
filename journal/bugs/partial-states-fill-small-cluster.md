# The partial states of a mean filled a small cluster

- **Found by:** test of realistic sizes (`mean_of_stored_array_is_refused`).
- **Symptom:** The weighted time mean of 24 stored maps raised `ClusterMemoryError` on a cluster of 60 MB that was 71% free. Release 0.3.0
  computed it.
- **Cause:** Exact means of constant series widened the state per block. `lengthen_blocks` avoids large states, but exempted each block below
  2^19 elements, however large its state was.
- **Fix:** The exemption counts the state if that is larger than the block. The states of an exempt block take at most 4 MB.
- **Cost:** More reductions move their input.
- **Test:** `test_partial_states_of_a_stored_array_do_not_fill_the_cluster`.
