# An update gave other labels to values that it kept

- **Found by:** public reports.
- **Symptom:** Adding a group to a tree mirrored the groups that inherit its latitudes. A region write replaced a coordinate
  without an index (`datatree_update_relabels_child_group`, `region_write_relabels_other_variables`).
- **Cause:** Labels were compared within one group, and for a region only those of indexes.
- **Fix:** `TreeUpdate` follows a coordinate into the groups that inherit it, and finds the coordinates that a group inherits. A
  region write compares every coordinate that labels both written and kept values, except where a template still has the fill
  value.
- **Failed attempts:** None.
- **Cost:** A region write of some variables reads that region of their coordinates.
- **Test:** `tests/integration/test_stored_values.py`: `test_update_keeps_the_labels_that_a_group_inherits`,
  `test_region_write_fills_a_coordinate_once`.
