# `x / masked` gave infinity where NumPy masks the result

**Found by.** A comparison with NumPy.

**Symptom.** A masked array without masked elements, as netCDF4 returns, counted as a plain array. NumPy masks a division by zero, so its mean is finite.

**Cause.** Only masked elements selected NumPy's masked result.

**Fix.** A zero divisor beside a masked array selects it too.

**Failed attempts.** Selecting it for every result that is not finite was rejected before it was built: NumPy masks those too, but any large array with a NaN would raise `MemoryError`. A NaN stays a NaN, and an overflow or `0 ** -1` an infinity.

**Cost.** If the divisor is an `Array`, the call waits for a comparison with zero.

**Test.** `test_division_by_zero_with_an_unmasked_masked_array_is_masked`.
