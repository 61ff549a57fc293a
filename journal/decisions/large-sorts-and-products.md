# Sorts, products and selections that do not fit

## Problem

I tried about 110 lines as a new user would, on 1461 x 180 x 240 `float32` (252 MB, Blosc) with a capacity of 101 MB. Each had a
small result. The lines of xarray's own methods nearly all worked. These raised `ClusterMemoryError`. Times are single runs with
one step per chunk, on two executors of a host with a load of 15 to 40.

| Line | Now | Reads | Seconds |
| --- | --- | --- | --- |
| A Gram matrix of 576 MB, a batched `matmul`, an `einsum` of three | Lazy tiles | 4, 1, 4 | 6.1, 0.6, 0.7 |
| `np.cov`, whose partial sums did not fit | Lazy tiles, and a streamed sum | 97 | 15 |
| `unique`; with indices; with the inverse | Distinct values per tile | 2, 2, 3 | 0.8, 2.9, 3.0 |
| The 100 largest values; the indices of the 100 least | One or two buckets | 5, 5 | 3.1, 4.9 |
| Every millionth sorted value; a trimmed mean | All buckets | 17, 30 | 16, 35 |
| 41 quantiles of everything; the medians of two long lanes | Radix selection, whatever their number | 3, 6 | 1.6, 1.3 |
| `x[x > 281]`, `nonzero`, `x[mask] = x[mask] - 5` | Counts at the line, and a ragged lazy kernel | 2, 2, 3 | 0.9, 1.9, 1.9 |
| Assignment at 3,000 points, or at each cell's `argmax`; `table[x]` | Indices checked at the line, and a lazy kernel | 1, 2, 2 | 0.4, 0.9, 0.9 |
| `svd`, `convolve`, `arange` | Lazy kernels | 1 | 1.8, 0.7, 0.6 |
| A weighted quantile | xarray's broadcast weights are uploaded once | 1 | 2.1 |
| Means of 21,600 regions | Groups along the stacked dimension | 1 | 1.2 |

One is still refused: `xr.merge` with `compat="no_conflicts"`, which loads one variable into the client. `rolling_exp`
was refused too, because Numba creates a named semaphore with its thread pool. A confined executor now skips that.

## When to give up storing

Catching `ClusterMemoryError` from the stored plan would be simplest, but could swallow an earlier launch's error. The stored
stages are planned, measured as admission would, and discarded if they do not fit. So whatever was stored before still is.

## Products

A lazy kernel holds its operands, so it cannot stream a long summed axis. Each tile of the balanced loop is therefore one call,
a split summed label becomes an axis of the result, and an ordinary `sum` removes it. That one form covers a result that does not
fit and partial sums that do not. BLAS rounds by shape, so every consumer calls it on the same contiguous tiles.

## Sorts

| Option | Verdict |
| --- | --- |
| Columnsort as four lazy kernels | Two exchanges of the whole array nest their passes: P³ reads for P passes |
| One task per bucket, which filters the whole lane | Every executor reads all of the archive, and a bucket is only as large as a task |
| **Buckets that fit in a buffer, each sorted by lazy columnsort** | Chosen. P reads, shared by all executors, and a selection reads only its buckets |

Splitters are exact order statistics, and elements that equal one are divided by their indices. All buckets thus have one length
whatever the ties, and are the lanes of one columnsort. With a node per bucket, the planner's seven samples would miss most of them.

Wrong guesses:

- I expected the planner to buffer the exchanges by itself. It compares the tasks of the consumer, and every millionth value is
  one task, which computed each column again for each column: it did not finish in 60 s. An exchange is now always a candidate.
- The result's reshape cut across the columns, which added a level of buffers: 39 passes instead of 18.
- A pass that straddles two buckets sorts both, so a full consumer still reads about twice per bucket. If the operand is itself a
  function that runs in passes, the two multiply.
