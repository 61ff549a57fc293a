# A restarted node obeyed the shutdown of its earlier run

- **Found by:** the simulator, in 4 of 1,600 seeds of `lost_blocks`.
- **Symptom:** A node got SIGTERM, was killed, and started again at the same address. It stopped at once.
- **Cause:** When all recorded members were stopping, the leader sent `Shutdown` to their addresses, and the record still had the earlier run.
- **Fix:** A `Shutdown` that follows a drain names the incarnation, and any other ignores it.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** Seed 519 in `tests/simulation/test_regression_seeds.py`.
