# Text of a rolled-back launch was shown without notice

- **Found by:** earlier records.
- **Symptom:** See `output_of_rolled_back_launch_is_shown`.
- **Cause:** Text is released when its launch retires, which is before it commits.
- **Fix:** A launch that has printed commits before its text, or anything after it, is shown. The simulator's checker no longer
  accepts text of a rolled-back launch, unless it was shown while too few nodes remained for a commit.
- **Open:** Warnings are still shown at retirement. Withholding them like text was tried. `test_rolled_back_launch_shows_no_warning`
  still failed, and a loop that divides 256 MiB by zero took 7 times as long. With too few nodes no fix exists for either kind
  (`test_rolled_back_launch_prints_nothing`): the launch must return with its output, and cannot commit.
- **Failed attempts:** A note on the error only disclosed the text. Withholding it with too few nodes too made every launch that prints
  raise `NodeLostError` there, as the third test of the driver's fixes found (`printing_function_fails_after_node_loss`).
- **Cost:** Every launch that prints copies its results to their backups. With too few nodes for a commit, launches must work and
  cannot commit, so their text is shown at once, and the error of a later rollback says so.
- **Test:** `test_launch_prints_while_too_few_nodes_remain_for_a_commit`, `test_forwarded_launch_prints_on_the_last_node`, `test_launch_that_has_printed_is_not_rolled_back`.
