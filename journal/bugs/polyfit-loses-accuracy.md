# xarray's `polyfit` over dates or years gave an inaccurate curve

- **Found by:** client test (`polyfit_on_uncentered_time_gives_wrong_curve`). Release 0.3.0 has it too.
- **Symptom:** A fit of degree 3 to 5 over an uncentered coordinate was off by up to 0.12 K, against 0.0005 K on NumPy data.
- **Cause:** The data was multiplied by the explicit pseudoinverse. That rounds each coefficient independently, so the large terms of
  the polynomial no longer cancel.
- **Fix:** The data is projected onto the left singular vectors, and only the complete sums are transformed into coefficients.
  `np.linalg.lstsq` and `np.polyfit` already did so.
- **Failed attempts:** None.
- **Cost:** One more stage over the coefficients. A fit of 150 MB takes the same time.
- **Test:** `tests/integration/test_polyfit_accuracy.py`.
