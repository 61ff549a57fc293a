# The blocks of a pass did not fit on small nodes

- **Found by:** third client test.
- **Symptom:** A result of 78% of the capacity was stored, and a later line rolled it back with `ClusterMemoryError`, at every retry
  (`nearly_fitting_result_is_rolled_back_at_write`).
- **Cause:** A pass grouped its tiles by the size of the loop alone. With a core dimension of 730, its blocks took 42 MB instead of 8 MB,
  and a node had no contiguous range for the last copy.
- **Fix:** The blocks of a pass have at most as many tiles as those of its stage.
- **Failed attempts:** A margin of one tile per node in the decision to store changed nothing, since the tiles had only 4 MB.
- **Cost:** More tasks per pass.
- **Test:** `tests/integration/test_capacity_margins.py`: `test_blocks_of_a_pass_with_core_dimensions_fit_on_small_nodes`.
