# rio.to_raster dropped the band scales of integer counts

- **Found by:** the fourth connector test (`raster_loses_band_scales`).
- **Symptom:** `encoding["scales"]` and `encoding["offsets"]` were not stored, so every reader got other physical values.
- **Cause:** They were removed from every array, although rioxarray pairs them with unpacked values only for a Dataset and with `mask_and_scale`.
- **Fix:** They are removed only from the stacked variables of a Dataset, and from an opened raster whose packing is not in `attrs`.
- **Failed attempts:** Taking any integers for counts scaled a rounded raster twice (`rounded_raster_is_scaled_twice`).
- **Cost:** None.
- **Test:** `test_band_scales_are_stored_only_with_packed_values`
