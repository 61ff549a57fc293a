# A join repeated finished fast tasks with effects

- **Found by:** fault histories.
- **Symptom:** A function that appends wrote its tiles twice (`join_repeats_finished_effects_on_all_nodes`).
- **Cause:** Launches with effects were excluded from resumption.
- **Fix:** They resume like other launches.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/simulation/test_stale_effects.py`.
