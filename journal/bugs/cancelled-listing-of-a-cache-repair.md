# A drop during a repair of the cache made a read hang

- **Found by:** earlier records.
- **Symptom:** After the loss of a node, `del small` and a read of a cached rechunk never returned, if another node answered late.
- **Cause:** The commit of the drop cancels every open command to the replicas, including the repair's listing. It copies nothing, so the watermark never reached the listing.
- **Fix:** The repair sends its listing again once that has been cancelled and no other command is open. Any other state with work and no open command raises `ClusterError`
  after 120 s (`driver/core/deadlock.py`). With 0.6 s instead, 15 seeds of every simulated scenario gave no false alarm.
- **Failed attempts:** The first version did not wait for the other commands. It passed the test, but a listing clears the fault of an open copy, which a cut would then have missed.
- **Cost:** One more listing in that case.
- **Test:** `tests/faults/test_cancelled_listing.py`, `tests/simulation/test_deadlock.py`.
