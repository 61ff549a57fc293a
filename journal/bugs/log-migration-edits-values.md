# The log migration edited values of the user

- **Found by:** operator test, core leads
- **Symptom:** `restart_truncates_source_attribute`, `restart_edits_pickled_bytes_in_array`, `restart_drops_state_of_function_in_attrs`, `upgrade_destroys_arrays_of_custom_reader`.
- **Cause:** The removal of the credentials that 0.2 stored ran at every start, matched any dict and any bytes, lost the state that cloudpickle sets by a discarded call, and took any URL in an unknown reader for a credential.
- **Fix:** It runs only on a log that is not yet encrypted. It edits only the `_encoding` and `_close` slots in a `uint8` header, keeps state setters, and removes an unknown reader only for a storage client, private options, or a URL with user information or a query.
- **Failed attempts:** None.
- **Cost:** A secret in an arbitrary attribute of a third-party reader from 0.2 stays in the log, encrypted.
- **Test:** `tests/unit/test_stored_credentials.py`, `tests/integration/test_restarts.py`.
