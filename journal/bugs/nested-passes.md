# Nested passes did not finish

- **Found by:** earlier records.
- **Symptom:** Sorts of an archive of four times the capacity ran without end (`nested_passes_do_not_finish`,
  `flat_sort_of_unstored_result_does_not_finish`).
- **Cause:** Each change of axis multiplies the work, and nothing bounded the product.
- **Fix:** `primitives/repeated_work.py` estimates the planned work. A launch or a sort above 1,000 times its inputs and 2^33
  elements per executor is refused.
- **Failed attempts:** None.
- **Cost:** These programs raise, and need an intermediate file.
- **Test:** `tests/integration/test_bounded_retries.py`.
