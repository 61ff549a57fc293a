# Inputs that a reader finds by itself were not checked

**Found by:** public reports; connector test; connector leads; earlier records

**Symptom:** Values changed without an error (`hdf5_virtual_dataset_misses_removed_source`, `raster_sidecar_created_after_opening_changes_values`, `kerchunk_relative_path_reads_other_references`, `unversioned_store_returns_changed_chunk`), or became unreadable (`icechunk_relative_path_fails_after_chdir`).

**Cause:** Only paths that the reader held, and that existed, were fingerprinted. References were loaded while unpickling, outside the recorded directory. The record of the files that a custom store opens is a context variable, which its threads lacked.

**Fix:** The sources of a virtual dataset are fingerprinted when it is chunked. Absent sidecars are recorded. The path of references is made absolute, and a chunk's version includes its reference. Reading threads copy the context. A relative Icechunk repository is read in the directory of the array's opening.

**Still open:** A custom store over a remote service has no versions; only reading it whole at opening could detect a change. Icechunk does not tell against which directory it resolved a relative path, so opening or writing after `chdir` raises. Both have expected failures.

**Failed attempts:** The first check of virtual sources was swallowed by the fallback from h5py to netCDF4. The absolute path lost the directory of relative targets. Tests found both. The test of the file fixes then showed that inferring a removal from the directory's ctime refuses datasets with a source that never existed (`hdf5_virtual_dataset_with_absent_source_cannot_be_saved`), and that GDAL's saved statistics must not count as a sidecar (`raster_statistics_make_live_array_unreadable`).

**Cost:** The client opens the file once more for each variable without chunks.

**Test:** `tests/integration/test_opened_versions.py`, `tests/optional_packages/test_indirect_sources.py`
