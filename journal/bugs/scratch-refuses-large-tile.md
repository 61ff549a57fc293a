# Setting scratch made a function of one large tile fail

- **Found by:** user programs on contiguous NetCDF files.
- **Symptom:** `apply_ufunc` on one file of `open_mfdataset` raised `ClusterMemoryError` with scratch, and succeeded without it.
- **Cause:** A result goes to scratch through a block on a node. With scratch no result was kept as digests, even if one tile exceeded a node.
- **Fix:** If a node cannot hold one tile of the results, they are kept as without scratch. A built-in result is written in smaller blocks instead.
- **Open:** `persist()` of a contiguous variable that exceeds a node is refused with and without scratch, because its source declares one chunk per file.
- **Failed attempts:** Smaller blocks do not help there: the shuffle into scratch reads whole chunks.
- **Cost:** Such a result depends on its files, and its consumers run the function again.
- **Test:** `tests/integration/test_large_tiles_with_scratch.py`.
