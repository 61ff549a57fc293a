# Inputs that a reader finds by itself were not checked

**Found by:** public reports; connector test; connector leads

**Symptom:** Values changed without an error (`hdf5_virtual_dataset_misses_removed_source`, `raster_sidecar_created_after_opening_changes_values`, `kerchunk_relative_path_reads_other_references`).

**Cause:** Only paths that the reader held, and that existed, were fingerprinted. References were loaded while unpickling, outside the recorded directory.

**Fix:** A task checks the sources of a virtual dataset. Absent sidecars are recorded. The path of references is made absolute, and a chunk's version includes its reference.

**Failed attempts:** The first check of virtual sources was swallowed by the fallback from h5py to netCDF4. The absolute path lost the directory of relative targets. Tests found both.

**Cost:** A second opening of the file per read with h5netcdf.

**Test:** `tests/integration/test_opened_versions.py`, `tests/optional_packages/test_indirect_sources.py`
