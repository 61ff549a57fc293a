# A failed request at opening disabled the check of a URL's version

- **Found by:** the test of the stores (`one_failed_request_disables_raster_version`, `one_failed_request_disables_netcdf_version`).
- **Symptom:** After an HTTP 503 at opening, the array took the values of a replaced file.
- **Cause:** A failure counted as a server without versions, or as credentials that only netCDF-C has.
- **Fix:** For NetCDF, opening raises for a transient status. GDAL does not tell the status, so the request is repeated once, and after two failures a read raises
  as soon as the server sends a version.
- **Still open:** A `#mode=bytes` URL to which fsspec cannot connect at opening. That is permanent if only netCDF-C knows the proxy or the certificate, and such programs must keep working.
- **Failed attempts:** None.
- **Cost:** A raster whose server always refuses the request takes one more per read.
- **Test:** `test_outage_at_the_opening_does_not_disable_the_version`
