# Boolean sums added raw bytes

- **Found by:** array test
- **Symptom:** Each true element of a mask from Pillow counted as 255 (`boolean_sum_counts_raw_bytes`).
- **Cause:** `count_valid` summed a `uint8` view.
- **Fix:** It compares the bytes with 0 first.
- **Failed attempts:** None.
- **Cost:** One pass over the mask.
- **Test:** `tests/integration/test_value_conversions.py`: `test_true_counts_once_whatever_its_byte`.
