# A route search ignored the relay that another had found

- **Found by:** fault histories
- **Symptom:** `route_search_misses_known_relay`.
- **Cause:** Known relays were listed only at the start of a round.
- **Fix:** They are consulted before each attempt.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_search_tries_the_relay_that_a_concurrent_search_has_found`.
