# A committed assignment to an array of an unlisted store could not be recovered

- **Found by:** earlier records.
- **Symptom:** The next client got `PermissionError` (`committed_array_of_unlisted_store_is_lost`).
- **Cause:** The description of a source that may hold credentials is not stored, and the assignment stayed an overlay on that
  source.
- **Fix:** The assignment stores the whole array if it takes at most a third of the free storage. Of a larger one, a later client
  can read only the assigned regions.
- **Failed attempts:** None.
- **Cost:** The first partial assignment reads the whole source.
- **Test:** `test_assignment_outlasts_its_client_if_the_reader_is_not_stored`.
