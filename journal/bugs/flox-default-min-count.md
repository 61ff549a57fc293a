# flox filled a group of NaN if its labels were distributed

- **Found by:** client test (`flox_nansum_of_missing_group_becomes_fill_value`). Release 0.3.0 has it too.
- **Symptom:** `groupby_reduce(fill_value=...)` gave the fill value instead of 0 for `nansum` and `count` of such a group.
- **Cause:** Tasks get `expected_groups`, so that all have the same groups. Beside `fill_value`, that changes flox's default `min_count`.
- **Fix:** They also get the `min_count` that the user's own call has by default.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_flox_defaults.py`.
