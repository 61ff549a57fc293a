# Integers with an integer scale_factor were saved undecodable or rounded

- **Found by:** the third test of the client's fixes.
- **Symptom:** With a fill value, xarray could not open the file. A value above 2**53 was rounded, and one outside the dtype of `scale_factor` overflowed when it was read.
- **Cause:** Packing that NumPy refuses in place was done in float64 without a check, and xarray unpacks in the dtype of `scale_factor`.
- **Fix:** These cases raise `ValueError`. For float data see [bug-integer-packing-of-floats.md](integer-packing-of-floats.md).
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_integer_packing_that_xarray_cannot_decode_is_refused`.
