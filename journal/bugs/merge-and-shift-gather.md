# `xr.merge` and shifts of Booleans gathered a whole variable

- **Found by:** user programs with a small `max_gather_bytes`.
- **Symptom:** `xr.merge` of two periods, and `shift`, `pad`, `rolling(...).construct` or a padded `coarsen` of a mask, raised `MemoryError` or `ClusterMemoryError`.
- **Cause:** xarray loads the first variable of a merge before it compares values. It converts Booleans that gain NaN to Python objects, which only the client can hold.
- **Fix:** A merge compares on the cluster, and hands xarray the outcome. The three methods that pad convert distributed Booleans to `float64` if the objects would exceed `max_gather_bytes`. Converting at every size broke `mask & mask.shift(time=1).fillna(False)`, which a test of this fix found.
- **Failed attempts:** None.
- **Cost:** A merged variable stays distributed. Above that size, `mask & mask.shift(time=1).fillna(False)` needs `shift(time=1, fill_value=False)`.
- **Test:** `tests/integration/test_ungathered_variables.py`.
