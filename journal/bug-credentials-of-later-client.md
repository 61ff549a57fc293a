# A recovered reference to S3 ignores the client's credentials (open)

**Found by:** connector test (`s3_published_array_ignores_later_credentials`).

**Symptom:** Reading raises "Unable to locate credentials", although the program has set the AWS variables.

**Cause:** The variables are added when a source is opened, and a stored source goes to the nodes as it is.

**Fix:** None yet; there was no time. `publish` now stores an array that fits, which is enough for the script, but a larger one is still affected. The driver would have to add the variables when it decodes the description.

**Test:** `tests/integration/stores/test_known_issues.py`, as an expected failure.
