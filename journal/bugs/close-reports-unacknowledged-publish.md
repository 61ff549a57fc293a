# `close()` reported the loss of a value whose `publish` had raised

- **Found by:** CI, as an intermittent failure of the HPC guide's test
- **Symptom:** The wall time ended the jobs while `publish` wrote its checkpoint. It raised, as it should. The guide's next line, `cluster.close()`,
  then raised "its final checkpoint was not written", although every acknowledged value was saved.
- **Cause:** A publication commits before its checkpoint is written, and `close()` compared the committed values with the store. The test met that
  window only if the write of a step overlapped the kill.
- **Fix:** A `publish` that has raised is unacknowledged. `close()` tries to write it, and raises only for acknowledged values.
- **Failed attempts:** The first diagnosis, without CI's output, was that the set-up had consumed the test's minute of wall time. That happens too, below
  0.4 cores, so the test now lowers the time limit once the loop runs. It then failed with CI's error in its first run.
- **Cost:** None.
- **Test:** `test_wall_time_keeps_the_acknowledged_value_and_close_succeeds` ends the jobs at four points of `publish`. "In the write" failed with CI's
  error, and "before the write" returned without a checkpoint.
