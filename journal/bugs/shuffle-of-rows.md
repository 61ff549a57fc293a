# np.random.shuffle duplicated rows

- **Found by:** client leads
- **Symptom:** Shuffling an `Array` with several axes duplicated rows, after NumPy's warning that it may.
- **Cause:** For anything but an `ndarray`, NumPy runs `x[i], x[j] = x[j], x[i]` in compiled code, and offers no override.
- **Fix:** The first assignment raises `TypeError`, with nothing changed, if it and the two reads come from one instruction of one
  frame. A swap in a program takes several instructions, and still behaves as in NumPy.
- **Failed attempts:** A filter that makes the warning an error also refused the shuffle of a vector, which is right.
- **Cost:** Indexing with an integer looks at the caller's frame.
- **Test:** `tests/integration/test_value_conversions.py`: `test_shuffle_keeps_all_rows`,
  `test_row_assignments_are_not_mistaken_for_a_shuffle`.
