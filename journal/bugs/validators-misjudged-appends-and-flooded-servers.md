# The new validators raised after an append, and flooded a small server

- **Found by:** test of the fix for mixed versions
- **Symptom:** After another program's append, a variable without that dimension raised `SourceChangedError`. Opening 20 variables on Python's `http.server` took 109 s.
- **Cause:** xarray's append rewrites such variables with equal bytes, and only their times were compared. The limits on samples were for each array.
- **Fix:** See [the decision](../decisions/http-validators.md).
- **Failed attempts:** None.
- **Cost:** In a dataset of many variables, fewer arrays are sampled whole. So it is on a slow server: one took 140 s for 120 chunks, and sampling now ends after 10 s. A rewritten chunk that is unsampled, or large and uncompressed, still raises.
- **Test:** `tests/integration/test_http_validators.py`: `test_variable_that_an_append_rewrites_is_unchanged`, `test_variables_of_a_dataset_share_the_limit_on_samples`.
