# Text of a rolled-back launch was shown without notice

- **Found by:** earlier records.
- **Symptom:** See `output_of_rolled_back_launch_is_shown`.
- **Cause:** Text is released when its launch retires, which is before it commits.
- **Fix:** A launch that has printed commits before its text, or anything after it, is shown. The simulator's checker no longer
  accepts text of a rolled-back launch.
- **Open:** Warnings are still shown at retirement. Arithmetic on NaN warns in most launches, so each would have to commit.
- **Failed attempts:** A note on the error only disclosed the text.
- **Cost:** Every launch that prints copies its results to their backups. With too few nodes for a commit, it raises `NodeLostError`
  after `recovery_timeout` and shows nothing.
- **Test:** `test_rolled_back_launch_prints_nothing`, `test_launch_that_has_printed_is_not_rolled_back`.
