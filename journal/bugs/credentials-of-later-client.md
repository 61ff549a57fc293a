# A recovered reference to S3 ignores the client's credentials

**Found by:** connector test (`s3_published_array_ignores_later_credentials`).

**Symptom:** Reading raises "Unable to locate credentials", although the program has set the AWS variables.

**Cause:** The variables are added when a source is opened, and a stored source goes to the nodes as it is.

**Fix:** The driver adds the variables to the pickle of each s3fs file system when it decodes the catalog. The stored form keeps none.

**Failed attempts:** None.

**Cost:** If such variables are set, connecting parses each stored S3 source once.

**Test:** `tests/integration/stores/test_credentials.py`
