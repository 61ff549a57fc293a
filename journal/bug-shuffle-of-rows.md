# np.random.shuffle duplicates rows (open)

- **Found by:** client leads
- **Symptom:** Shuffling an `Array` with several axes duplicates rows, after NumPy's warning that it may.
- **Cause:** For anything but an `ndarray`, NumPy runs `x[i], x[j] = x[j], x[i]` in compiled code, and offers no
  override.
- **Fix:** None. An `Array` receives the same calls as for that swap in a program, which must duplicate rows, as it does
  in NumPy. Only a guess from the caller's bytecode could tell them apart.
- **Failed attempts:** A filter that makes the warning an error stops the shuffle with nothing changed. But the warning
  does not name the shape, so the shuffle of a vector, which is right today, raised too.
- **Cost:** None.
- **Test:** `tests/integration/test_value_conversions.py`: `test_shuffle_keeps_all_rows`, an expected failure.
