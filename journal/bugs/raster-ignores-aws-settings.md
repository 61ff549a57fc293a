# The readers of a raster in a bucket ignored the program's settings (partly open)

- **Found by:** the test of stores (`s3_raster_ignores_aws_settings`). Release 0.3.0 has it too.
- **Symptom:** A chunked `s3://` raster opened, but its reads were refused if only the client had `AWS_NO_SIGN_REQUEST` or the right keys.
- **Cause:** Only environment variables with the prefix of GDAL or of a driver were captured.
- **Fix:** The switches for anonymous and requester-pays access are captured too.
- **Open:** Keys in environment variables or an `AWSSession`. No fix was tried: a client's temporary keys would replace those that the nodes refresh.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_reader_carries_an_aws_environment_variable`. Its case with a key is an expected failure.
