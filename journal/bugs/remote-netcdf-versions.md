# A replaced NetCDF file on a server gave its new values

- **Found by:** the script of [bug-redirect-to-another-store.md](redirect-to-another-store.md).
- **Symptom:** A file that was opened over HTTP without `chunks=`, replaced, and then chunked had the new values under the old coordinates. With netCDF4 and `#mode=bytes` it had them in any case.
- **Cause:** The version was requested only at `.chunk()`, and only for a file of fsspec.
- **Fix:** It is recorded at opening, and a URL with `#mode=bytes` gets the same check through fsspec.
- **Still open:** A URL for which only netCDF-C has the credentials, and OPeNDAP, whose responses are generated and name no version of the data. Without a version there is nothing to compare.
  netCDF-C exposes neither its credentials nor the headers of a response, so only reading every value at opening could tell, which is what `persist()` does.
  Both are expected failures in `tests/known_issues/test_netcdf_servers.py`.
- **Failed attempts:** None.
- **Cost:** One request per file at opening, and with `#mode=bytes` one per read.
- **Test:** `test_replaced_netcdf_file_is_detected`
