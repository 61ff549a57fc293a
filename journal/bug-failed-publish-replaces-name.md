# A `publish` that raised had replaced the earlier array

- **Found by:** third test of the changes (`failed_publish_replaces_published_array`).
- **Symptom:** `publish` of a variable above a third of the free storage raised `CorruptSourceError`. The earlier array of that name
  was gone, and the name held an unreadable reference.
- **Cause:** Such a variable was read only after its reference had been committed under the name.
- **Fix:** It is stored before the name changes, after the derived variables of the same object. If it fits only in place of the
  earlier value, it is read once without being stored, and stored after the commit.
- **Still open:** In that last case, a file that changes between the two reads. The two values do not fit together, so one must be
  freed first. The error has a note that the name was published, and the test has an expected failure for it.
- **Failed attempts:** None.
- **Cost:** A second read of a variable that does not fit beside the value that it replaces.
- **Test:** `tests/integration/test_saved_references.py`
