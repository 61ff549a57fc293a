# Zarr filters wrapped values

- **Found by:** connector test.
- **Symptom:** 400 was stored through `FixedScaleOffset` as -255.36 (`zarr_filter_packing_overflow_is_not_checked`).
- **Cause:** Only the packing of the CF conventions was checked.
- **Fix:** Chunks of an array with a lossy codec are decoded again, in tasks and in the client, and compared within the precision
  that the codecs declare. For ZFP and floating-point `Delta` only finiteness is compared.
- **Failed attempts:** None.
- **Cost:** One decoding per chunk of such arrays.
- **Test:** `tests/integration/test_stored_values.py`: `test_values_must_survive_the_zarr_filters`.
