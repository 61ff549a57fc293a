# The sign of NaN in a formula depended on the evaluated region

- **Found by:** core test.
- **Symptom:** A deterministic function of `-a + b` on masked data raised `RecomputationError`
  (`nan_sign_gives_recomputation_error_without_fault`).
- **Cause:** Of two NaN operands, NumPy's vector loop returns the first and its scalar remainder the second. A comparison of all
  single-output ufuncs found the same for complex `square`, and for signed zeros in `fmax` and `fmin`.
- **Fix:** A formula returns the first operand in these cases, and the positive NaN for complex values.
- **Failed attempts:** None. Hashing NaN canonically was rejected: `signbit` shows the sign, and stored digests would change.
- **Cost:** A formula tests the operands of each floating-point addition and multiplication for NaN.
- **Test:** `tests/unit/test_reproducible_bits.py`.
