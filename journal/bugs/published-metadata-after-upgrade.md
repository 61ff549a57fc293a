# Published objects needed the classes of their metadata

- **Found by:** earlier records; operator test
- **Symptom:** `published_dataset_needs_pickled_index_class`, `zarr_upgrade_makes_published_dataset_unreadable`.
- **Cause:** Indexes, attributes and encodings are in one pickle with the arrays.
- **Fix:** If that does not load, it is loaded again with placeholders for other libraries' classes. The entries that
  hold one are removed, with a warning.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_retained_arrays.py`: `test_published_values_outlast_the_classes_of_their_metadata`.
