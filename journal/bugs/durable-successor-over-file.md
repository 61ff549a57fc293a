# An expression over a file replaced a durable array

- **Found by:** fault histories.
- **Symptom:** After `total = total + opened` and the removal of the file, both values were lost
  (`durable_array_is_replaced_by_file_expression`).
- **Cause:** The description of the successor counted as its durable copy.
- **Fix:** The drop is withheld until the successor is stored, and `recover_arrays()` returns the old array.
- **Failed attempts:** None.
- **Cost:** None: the expression keeps the old blocks alive anyway.
- **Test:** `test_durable_array_stays_while_its_successor_depends_on_a_file`.
