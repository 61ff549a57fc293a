# apply_ufunc cut a tuple of parameters into tiles

- **Found by:** client test
- **Symptom:** `apply_ufunc_splits_tuple_argument`.
- **Cause:** Every argument is broadcast and tiled like an array.
- **Fix:** The axes that a tuple or list spans are merged into one tile.
- **Failed attempts:** A rechunk before the call (`list_operand_removes_fault_indexers`,
  `tuple_argument_is_split_beside_core_dimension`).
- **Cost:** Larger tiles.
- **Test:** `tests/integration/test_value_conversions.py`: `test_apply_ufunc_does_not_split_a_tuple`.
