# Inputs that a reader finds by itself were not checked

**Found by:** public reports; connector test; connector leads; earlier records

**Symptom:** Values changed without an error (`hdf5_virtual_dataset_misses_removed_source`, `raster_sidecar_created_after_opening_changes_values`, `kerchunk_relative_path_reads_other_references`, `unversioned_store_returns_changed_chunk`), or became unreadable (`icechunk_relative_path_fails_after_chdir`).

**Cause:** Only paths that the reader held, and that existed, were fingerprinted. References were loaded while unpickling, outside the recorded directory. The record of the files that a custom store opens is a context variable, which its threads lacked.

**Fix:** The sources of a virtual dataset are fingerprinted when it is chunked. Absent sidecars are recorded. The path of references is made absolute, and a chunk's version includes its reference. Reading threads copy the context. A relative Icechunk repository is read in the directory of the array's opening, or through the client if its snapshot is not there, and is always written through the client. Opening takes the digest of each chunk of a small array of a custom store, or of a repository with remote virtual chunks.

**Still open:** Such an array above 1,024 chunks or 16 MiB. The `Store` interface returns only bytes, so only reading the whole array at opening could detect every change, and an archive must open without that. Both kinds of store have an expected failure.

**Failed attempts:** The first check of virtual sources was swallowed by the fallback from h5py to netCDF4. The absolute path lost the directory of relative targets. Tests found both. The test of the file fixes then showed that inferring a removal from the directory's ctime refuses datasets with a source that never existed (`hdf5_virtual_dataset_with_absent_source_cannot_be_saved`), and that GDAL's saved statistics must not count as a sidecar (`raster_statistics_make_live_array_unreadable`).

**Cost:** The client opens the file once more for each variable without chunks, and reads up to 16 MiB of each array that gets digests.

**Test:** `tests/integration/test_opened_versions.py`, `tests/optional_packages/test_indirect_sources.py`, `tests/integration/stores/test_unlisted_objects.py`
