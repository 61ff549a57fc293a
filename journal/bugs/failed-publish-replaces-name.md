# A `publish` that raised had replaced the earlier array

- **Found by:** third test of the changes (`failed_publish_replaces_published_array`).
- **Symptom:** `publish` of a variable above a third of the free storage raised `CorruptSourceError`. The earlier array of that name
  was gone, and the name held an unreadable reference.
- **Cause:** Such a variable was read only after its reference had been committed under the name.
- **Fix:** It is stored before the name changes, after the derived variables of the same object. If it fits only in place of the
  earlier value, `publish` raises `ClusterMemoryError` before anything changes.
- **Failed attempts:** In that case it was first read once without being stored, and stored after the commit. A file that changed
  between the two reads still lost both values. The first fix also copied before earlier launches had committed, and its suppressed
  `ClusterMemoryError` was raised again, as the third test of the file fixes found (`publish_of_nearly_fitting_variable_raises`).
- **Cost:** Such a replacement needs `unpublish` first. A reference that replaces a value is read once, unless it exceeds the capacity.
- **Test:** `tests/integration/test_saved_references.py`
