# Replacing the wrong coordinator ended the quorum

- **Found by:** operator test
- **Symptom:** `replace_of_wrong_coordinator_ends_quorum`.
- **Cause:** The leader proposed a configuration that could not commit.
- **Fix:** It refuses unless every replica that remains is reachable.
- **Failed attempts:** None.
- **Cost:** A replica that fails between this check and the commit still has to return.
- **Test:** `test_replacement_that_would_end_the_quorum_is_refused`.
