# A rewritten file with its old mtime passed as unchanged

**Found by:** connector test

**Symptom:** `cp -p` over an opened NetCDF file changed the array (`netcdf_change_with_same_mtime_is_not_detected`).

**Cause:** The fingerprint had no ctime. The caches of open files, zip archives and kerchunk targets had the same omission.

**Fix:** All of them compare the ctime.

**Failed attempts:** None.

**Cost:** `chmod` or a new hard link now raises `SourceChangedError`.

**Test:** `tests/integration/test_opened_versions.py`
