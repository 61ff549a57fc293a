# Fault regions were guessed

- **Found by:** array test; earlier records
- **Symptom:** The region lacked the failing element, so the documented repair overwrote valid data
  (`fault_indexers_wrong_after_alignment`, `fault_names_mirrored_region`).
- **Cause:** Any argument of equal shape counted as the original of a copy. Regions that read the same file elements
  counted as equal.
- **Fix:** The match by shape is left only for literals and uploads outside xarray. A write through a reversed view has a region
  only if no mirror image of it matches too.
- **Failed attempts:** Excluding literals too (`periodic_overlap_fault_names_whole_array`).
- **Cost:** `tile_slices` and `indexers` are `None` more often.
- **Test:** `tests/integration/test_uncertain_regions.py`: `test_aligned_copy_has_no_wrong_indexers`,
  `test_write_through_reversed_join_has_no_mirrored_region`.
