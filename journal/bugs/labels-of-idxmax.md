# idxmax converted integer labels to floats

- **Found by:** public reports
- **Symptom:** `idxmax_converts_integer_labels_to_float`, with xarray 2026.12.
- **Cause:** xarray masks every chunked result with NaN. Release 2026.9 does that to NumPy data too.
- **Fix:** If the installed xarray keeps the dtype for NumPy data, a patch does so too unless a series is all NaN.
- **Failed attempts:** The first patch missed that several dimensions give a dict, as xarray's own tests showed.
- **Cost:** There, `idxmax` over integer or string labels is a sync point, and reads its input up to three times as
  often.
- **Test:** `tests/integration/test_value_conversions.py`: `test_idxmax_has_the_labels_of_unchunked_xarray`, which can
  fail only with such a release.
