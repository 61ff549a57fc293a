# Replacing a store reset the modes of its files

**Found by:** connector test

**Symptom:** A restricted variable became world-readable (`zarr_replacement_resets_file_modes`).

**Cause:** Permissions were copied only for the top of each rename.

**Fix:** They are copied for every path that both trees have.

**Failed attempts:** None.

**Cost:** About seven system calls per replaced file.

**Test:** `tests/integration/test_write_targets.py`
