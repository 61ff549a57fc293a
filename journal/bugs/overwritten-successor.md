# close() freed a successor that had been overwritten

- **Found by:** fault histories.
- **Symptom:** See `overwritten_successor_is_freed_at_close`.
- **Cause:** Ancestors belonged to versions, and a full assignment replaces all of them.
- **Fix:** They belong to the key as well. An untraced array of the same shape that is written just before the drop counts too.
- **Failed attempts:** None.
- **Cost:** `close()` keeps more arrays.
- **Test:** `test_close_keeps_a_successor_whose_value_has_no_ancestor`.
