# A predicted result was recovered under another line

- **Found by:** fault histories.
- **Symptom:** `recover_arrays()` had the result of a line that never ran (`forwarded_result_is_recovered_under_another_line`).
- **Cause:** A forwarded result commits in an ordinary register with the origin of its producer.
- **Fix:** Such registers yield no array, and a new client drops them.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_result_of_a_predicted_consumer_is_not_recovered`.
