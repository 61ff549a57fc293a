# The wait at the opening of a large remote array had no margin

- **Found by:** the review of changed tests, by reading. It was not reproduced on the real system.
- **Symptom:** A chunk that changes within milliseconds of the opening can carry the opening's second, and count as unchanged.
- **Cause:** The opening waited exactly 1 s, and the kernel's file clock lags by up to a tick.
- **Fix and cost:** Both places that wait share one function, which waits 50 ms longer.
- **Test:** `tests/unit/test_opening_time.py`.
