# A write missed live arrays that read its target under another name

**Found by:** connector test; connector leads

**Symptom:** Arrays became unreadable or changed (`overwrite_does_not_preserve_kerchunk_arrays`, `icechunk_virtual_array_changes_after_overwrite`, `azure_overwrite_through_other_library_loses_live_array`, `zip_update_makes_live_arrays_unreadable`).

**Cause:** A source reported only the URL of its store.

**Fix:** A snapshot lists and fingerprints the local files behind its chunks. obstore uses fsspec's schemes. An update of an archive protects all of its readers.

**Failed attempts:** None.

**Cost:** Opening an Icechunk array lists the virtual chunks of a repository that has a container, and launches that read them commit before they return.

**Test:** `tests/optional_packages/test_indirect_sources.py`, `tests/integration/test_opened_versions.py`, `tests/integration/test_write_targets.py`
