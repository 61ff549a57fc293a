# The states of a grouped reduction did not fit beside its input

- **Found by:** a test of the reduction in levels.
- **Symptom:** `groupby(...).std()` of a stored `int16` array at 70% of the capacity raised `ClusterMemoryError`.
- **Cause:** The first level kept one state of 16 bytes for 16 elements of 2 bytes, which is half of the input.
- **Fix:** The fan-in grows with the ratio of a state to an element, up to 256. It depends on the dtypes alone, so the rounding does not depend on free memory.
- **Cost:** The states still take a sixteenth of the input, which the flat reduction did not need.
- **Test:** `test_states_of_a_grouped_tree_fit_beside_a_large_narrow_array`.
