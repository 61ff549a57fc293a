# `ds[indexer] = value` was half applied on a full cluster

- **Symptom:** An error, a node loss or Ctrl-C during the second variable left the first variable assigned.
- **Cause:** Without room for a second version of all variables, each was assigned by its own launch.
- **Fix:** One launch always assigns all variables. Without that room it assigns overlays, which store only the assigned values.
  Each overlay is then merged into its blocks, one variable at a time, which changes no value.
- **Rejected:** One launch of whole new versions refuses `ds[{"x": 0}] = np.nan` on a cluster that is over half full. An undo log needs
  as much room as the overlays, and a second interrupt or the client's death would stop the undoing.
- **Cost:** If the assigned values of all variables do not fit beside the old ones, the line raises `ClusterMemoryError` and changes nothing.
  No atomic assignment can avoid that.
- **Test:** `tests/integration/test_aliasing.py`. Two tests changed:
  - `test_late_error_of_an_assignment_without_capacity_changes_no_variable` damaged its source from a hook in the deleted pre-check. It now
    does so after the first variable's assignment, which is later, and expects `SourceChangedError`.
  - `test_assignment_to_a_dataset_needs_room_for_one_variable` replaced 19 MB of assigned values with a capacity of 30 MB. That step now
    expects the refusal, unchanged values, and the success of the way out that the error names.
