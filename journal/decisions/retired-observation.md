# Reading and raising from retired state

The replay of the whole log is now the fallback of the [restricted replay](restricted-replay.md).

## Problem

Every value or error that reached the program first committed every live array. On 16 machines of 4 cores the main job
(4 GB) copied 12.4 GB to second holders and took 14.2 s, against 8.3 s for pipelined Dask. Two of its three large copies
were of versions that died within a second: each caught error forced one.

## Decision

Values and errors come from the retired table. The driver keeps the youngest position that the program has observed, and
a replay up to there must reproduce one digest per entry. What may not be reproducible commits before it is observed.

- **One digest per entry, not per stage.** A batch has up to 128 stages, and every node would report each. The tree
  multiplies a block's digest by an odd number for its stage and sums. The price: an observed batch cannot be split, so
  its failed replay names its first launch.
- **Requests carry no entry.** The first interface had the user's thread remember its last entry and wait for that
  entry's state. Splitting a batch replaces entries, so a request now means "everything submitted before me".
- **A failed replay commits its prefix before it raises.** P5 says that `NodeLostError` leaves the last committed state,
  and P2 that launches 1 to N-1 stay. Both hold only if those are the same.
- **Text is released at retirement.** Otherwise one `RuntimeWarning` would copy every live array. A later rollback to
  the last commit cannot take the text back. With `commit_interval=0` text waits for the commit.
- **A read names blocks by serial.** A replay gives new ids in the middle of a read. Parts that have arrived stay valid,
  because the position is marked as observed before the first pull.

## When to cut

| Rule | Reason |
| --- | --- |
| Busy: after 10 times the expected copying time | The copy then costs at most a tenth. The old rule assumed a copying time of zero until it had timed a cut, so a new client's first large array was always copied after 0.5 s. The assumption is now 100 MB/s per node |
| The age counts from the dispatch | It counted from the retirement, so a launch of an hour stayed uncommitted for a further 10 copying times |
| At most 600 intervals | With the old bound of 60 (30 s), 50 GB per node at 1 GB/s would spend more time copying than computing |
| Idle: in the background, and abandoned if 16 MiB of it die | A smaller cut is never abandoned. Otherwise `x += 1` in a slow loop would cancel each one |

## What each step gained

M1 on one cluster of 16 machines, in the order in which the changes were made. Seconds are the median of 2 to 4 runs
after the first. Dask took 11.5 to 11.8 s (precise) and 8.3 to 8.8 s (pipelined) on it.

| Step | Seconds | Rechunk | Final commit | Copied |
| --- | --- | --- | --- | --- |
| Release 0.1 | 14.2 | 4.6 | 3.0 | 12.4 GB |
| Observation from retired state | 10.0 | 5.7 | 3.3 | 4.0 GB |
| The rechunk sends each byte once | 6.5 | 2.5 | 2.9 | 4.0 GB |
| Byte shuffle and LZ4 between hosts | 5.3 | 1.3 | 3.0 | 4.0 GB |
| Two shards per executor, so about 6 backup partners instead of 4 | 4.7 | 1.3 | 2.3 | 4.0 GB |

## Roofline of the final copy

Each machine sent 240 MiB over plain TCP, all at once. The slowest took:

| Streams | To 1 peer | 4 to 1 peer | 8 to 1 peer | To 4 peers | To all 15 |
| --- | --- | --- | --- | --- | --- |
| Seconds | 6 to 8 | 4 to 5.7 | 4.8 to 6 | 2.9 | 1.5 |

Pairs of machines differed between 30 and 190 MB/s, so the slowest pair sets the time. In the job, most nodes finish their
copy in 1 s and one takes 2 s more. 128 tiles give a node 8 blocks, so it cannot use more than 8 partners. With 1.3 s for
the shuffle, 1.0 s of computing and 1.5 s for the copy in sequence, the bound on these machines is about 3.8 s.

## Considered and not built

- **Starting the last copy from a prediction.** The fork knows what is live when it reaches `sync()`. The only work
  that the copy could overlap is the end of the filter loop and the global mean, about 0.2 s.
- **Reading each tile's rows directly from the uncompressed archive.** It would remove M1's shuffle, but only for
  uncompressed chunks, and at 16 times the reads per task. Real archives are compressed.
- **Raising from `sync()` without a rollback when a copy does not fit.** It would keep more work, but released programs
  expect a fault that names the first lost launch.

## Mistakes

- Adopting a prediction moved the ids away from the predicted versions, and the upload of their blocks, which checked
  those ids, stopped. The launch never finished. The simulator found it in 3 of 500 seeds. An upload now continues while
  its command is open.
- With two ways to post to the I/O thread, a read overtook the submission before it. There is now one queue.
- Failures without a commit were counted toward `NodeLostError` even while a long launch kept finishing tasks. An hour's
  launch on 600 nodes would have been abandoned after its ninth failure.
- "Ten times the copying time" bounds a cut's cost only if the measured time is its whole cost. On one host the policy
  learned that 1 GB takes 50 ms, and then copied the main job's intermediates every 0.5 s: 1.0, 1.0, 2.0, 2.0 and 2.9 GB in
  five runs, and up to 2.0 s instead of 1.6 s. Young's interval, the square root of twice the copying time times the time
  between failures, is now a further floor. It assumes a failure every 120 s, and so matters for copies of 1 ms to 5 s.
