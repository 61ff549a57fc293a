# Text of a rolled-back launch was shown without notice

- **Found by:** earlier records.
- **Symptom:** See `output_of_rolled_back_launch_is_shown`.
- **Cause:** Text is released when its launch retires, which is before it commits.
- **Fix:** The error now says that printed text describes discarded work. The text is still shown.
- **Failed attempts:** Holding text until the commit was rejected: every printing launch would copy its results, and a cluster
  with one node left could print nothing.
- **Cost:** None.
- **Test:** `tests/simulation/test_node_loss_errors.py`.
