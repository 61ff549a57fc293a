# A replaced file could lose its NFSv4 access control list

- **Found by:** reading the code against the rules of NFSv4. It was not run on such a server.
- **Symptom:** The new file has a list that is derived from its mode.
- **Cause:** `chmod` followed the copy of the list, and an NFSv4 server may rewrite the list then.
- **Fix:** The mode is set first.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_access_control_list_survives_a_chmod_that_rewrites_it`.
