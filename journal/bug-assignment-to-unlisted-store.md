# A committed assignment to an array of an unlisted store could not be recovered

- **Found by:** earlier records.
- **Symptom:** The next client got `PermissionError` (`committed_array_of_unlisted_store_is_lost`).
- **Cause:** The description of a source that may hold credentials is not stored, and the assignment stayed an overlay on that
  source.
- **Fix:** The assignment stores the whole array if it fits.
- **Open:** Of a larger one, a later client can read only the assigned regions. It would need the values, which do not fit, or the
  source, whose credentials must not be stored. An error at the assignment would prevent the repair of any large archive.
- **Failed attempts:** None.
- **Cost:** The first partial assignment reads and stores the whole source.
- **Test:** `test_assignment_outlasts_its_client_if_the_reader_is_not_stored`,
  `test_assignment_to_a_large_array_of_an_unlisted_store_outlasts_its_client`.
