# A committed assignment to an array of an unlisted store could not be recovered

- **Found by:** earlier records.
- **Symptom:** The next client got `PermissionError` (`committed_array_of_unlisted_store_is_lost`).
- **Cause:** The description of a source that may hold credentials is not stored, and the assignment stayed an overlay on that
  source.
- **Fix:** The assignment stores the whole array if it fits.
- **Open:** Of a larger one, a later client can read only the assigned regions. It would need the values, which do not fit, or the
  source, whose credentials must not be stored. An error at the assignment would prevent the repair of any large archive.
- **Failed attempts:** None that could be complete. After the client's death, the unassigned values can come only from the cluster or
  from the source. They do not fit in the cluster, by the premise. Opening the source needs its pickle, which is opaque for an unlisted
  store and may hold credentials, and those must not be stored. What remains is to refuse the assignment, which works in 0.3.0
  and is correct while its client lives. The later client gets `PermissionError` and never a wrong value, the source is unchanged,
  and the assigned regions stay readable, so it can open the source again and repeat the assignment from them.
- **Cost:** The first partial assignment reads and stores the whole source.
- **Test:** `test_assignment_outlasts_its_client_if_the_reader_is_not_stored`,
  `test_assignment_to_a_large_array_of_an_unlisted_store_outlasts_its_client`.
