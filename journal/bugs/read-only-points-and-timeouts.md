# A read-only client refused a few points, and reported a loss too early

Both were found by a test of published objects and read-only clients.

| | Unsorted points | Early `DataLostError` |
| --- | --- | --- |
| Symptom | 20,000 points (160 kB) of an array above `max_gather_bytes` raised `MemoryError` | Two holders paused for 7 s, and the error came 1 s after their eviction |
| Cause | A download is divided by halving its result, and each half of unsorted points reads the same blocks | One start time served both timeouts, so the detection of the failure counted against `data_loss_timeout` |
| Fix | If a piece stays above `MAX_BATCH_BYTES`, its selection is read in sorted order, and permuted in the client | That timeout starts at the first missing block |
| Cost | Dense points still transfer the bounding box in each block, in batches | None |
| Test | `test_unsorted_points_are_downloaded_in_batches`, `test_unsorted_series_are_downloaded_in_batches` | `test_earlier_failures_do_not_count_against_data_loss_timeout` |
