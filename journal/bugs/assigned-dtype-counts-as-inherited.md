# A `numpy.dtype` that a program assigns to an encoding counts as inherited (open)

- **Found by:** a lead of the second client test.
- **Symptom:** After `encoding.update(dtype=np.dtype("int16"))` on an opened variable, a write of fractions raises `ValueError`.
  With `"int16"` or `np.int16` it rounds.
- **Cause:** Rounding to an inherited integer dtype is refused, and only the type of the entry tells it from a chosen one.
- **Fix:** None. The encoding does not record what the file had. xarray validates its keys when it is passed as `encoding=`, so one more
  key would break that idiom, and accepting every `numpy.dtype` would bring back the silent rounding.
- **Failed attempts:** None.
- **Test:** `tests/integration/test_stored_values.py`, as an expected failure.
