# Resumed blocks could mix two processor levels

- **Found by:** code reading.
- **Symptom:** Not shown on real processes. A consumer's kept blocks could have other bits than its recomputed input.
- **Cause:** Resumption assumes that built-in code repeats its bits, which a join of an older node ends.
- **Fix:** No fast block is resumed across a change of the level.
- **Failed attempts:** None.
- **Cost:** The running launches repeat their fast tasks then.
- **Test:** `tests/simulation/test_level_change.py`.
