# The fault of a formula with its own transpose named a valid tile

- **Found by:** client test, as a lead.
- **Symptom:** For `2 * x - x.T` of a square file, `indexers` was transposed if `apply_ufunc` had moved a dimension.
- **Cause:** A region and its transpose read the same elements of the file, and the first match was taken.
- **Fix:** Several matches give no region if the argument reads different regions of one input.
- **Failed attempts:** None.
- **Cost:** `tile_slices` and `indexers` can be `None` for a view of such a formula where the first match was right.
- **Test:** `test_formula_with_its_own_transpose_has_no_transposed_region`.
