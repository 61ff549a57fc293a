# A regression seed no longer reached its broken link

- **Found by:** the project's tests, after launches that print began to commit.
- **Symptom:** Seed 1208 of `lasting_partition` agreed with the model, but ended without the `NodeLostError` that its test counts.
- **Cause:** The added commits shift the random draws of the simulator, so its partition no longer separates the driver from a node that cannot be evicted.
- **Fix:** A test sets up that state directly. The seed still runs against the model.
- **Failed attempts:** A search of the scenario's seeds for several minutes found none that fails without the limit on futile epochs. Nor did
  seed 1208 with the commits of text switched off.
- **Cost:** None.
- **Test:** `tests/simulation/test_futile_epochs.py`, which fails without `MAX_FUTILE_EPOCHS`.
