# `svd` raised for an underflow of its own products

**Found by.** A comparison with NumPy under `np.seterr(all="raise")`.

**Symptom.** `FloatingPointError` for a large matrix with elements below 1e-154 of its largest.

**Cause.** The Gram products ran under the user's error state.

**Fix.** They ignore underflow, as LAPACK does.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_products_of_the_decomposition_may_underflow`.
