# Lowering NumPy semantics to stages

All timings are from one shared 32-core host whose load average was 27 to 56 from other work, so they show
ratios and magnitudes only.

## Views

Problem: slices, transposes and reshapes must alias their base, cost no launch, and accept writes.

A view is a chain of strided, reshape and real/imaginary steps over a register. Adjacent steps of one kind are
merged, so a chain stays short. A write inverts the chain into an `Overlay` of the base. Whether `reshape` is a view is
decided by NumPy itself, with `reshape(copy=False)` on an array that has the view's strides and no memory; this avoids a
second copy of NumPy's rule. `t[key] += 1` ends in an assignment of a view to itself, which is detected by comparing
chains and launches nothing.

The first `Reshape` read the smallest contiguous box around a region. For a flat region that crosses a row of a
(2, n) array, or a block that is split on an inner axis, that box is the whole array. Regions are now halved until no
piece reads more than three times its size. Sparse slices do the same above 2^24 elements.

## Results that stay lazy

Problem: `where(isnan(windows), 0, windows).sum(-1)` would store temporaries of window times the input.

An elementwise result stays an expression if it is at least twice as large as what it reads, and reductions evaluate
their operand in strips. A lazy result is computed by later launches, so its error state is pinned to "ignore", and it
is evaluated at once when floating-point conditions raise.

Wrong guess: "what it reads" was first the largest region of one leaf. A concatenation of three files then looked like a
threefold expansion, and `rechunk` left it lazy. A test that counts the elements read from a file found it. The count
now sums over pieces, and takes the maximum only over the operands of a `Map`.

## Pointwise lookup

A task receives the bounding box of what it reads from each block, so a direct lookup of scattered stations would move
almost the whole array. Instead, each block first extracts its own points, ordered by receiving block and without
repeats, and a second stage restores the order. Distributed indices are read by the driver for this plan; if they are out
of bounds, a checking stage is launched so that a task reports the tile.

That plan is wrong for an index as large as the array. A permutation of 4,000,000 float64 values took 5.3 s (NumPy:
0.09 s), because the driver sorts the indices and every node receives them. When the array is at most eight times the
index, each task now reads its part of the index and the source whole: 0.74 s with NumPy indices and 0.15 s
with distributed ones, down from 4.0 s.

## Reduction kernels

Nanoseconds per element on a (480, 48, 360) float32 block with 30% NaN cells, best of 7, by strip size:

| Kernel, axis | 2^15 | 2^16 | 2^17 | 2^18 | NumPy |
| --- | --- | --- | --- | --- | --- |
| nanmean, 0 | 2.18 | 2.03 | 1.70 | 1.44 | 3.14 |
| nanmean, 2 | 2.14 | 1.45 | 0.97 | 1.17 | 2.91 |
| nansum, 0 | 1.89 | 1.54 | 1.12 | 1.27 | 2.69 |
| nanvar, 0 | 4.51 | 3.49 | 2.53 | 2.84 | 6.30 |
| var, 0 (no NaN) | 4.50 | 2.14 | 1.69 | 1.47 | 1.90 |
| mean, 0 (no NaN) | 1.00 | 1.03 | 0.63 | 0.55 | 0.28 |

Strips of 2^18 elements are used. They made `mean` twice as slow as NumPy, since it has no temporary to keep in the
cache, so reducers without temporaries now take a stored block in one call.

Variance merges (count, center, sum of deviations, sum of squares) instead of the usual (count, mean, squares). A
rounded partial mean would put a first-order error into the merge; the extra sum cancels it. With a mean of 1e12 and a
deviation of 0.1, the result is within 1e-12 of the exact value.

## Driver cost

Microseconds per operation in the array layer and planning, with a session that does nothing; best of 60 runs of 100:

| Operation | First version | Cached block plan and result layout; first shard found by one index |
| --- | --- | --- |
| `x + 1` | 13.9 | 12.1 |
| Slice | 4.0 | 4.2 |
| Slice, then `nanmean` | 45.0 | 34.8 |
| `t[thirty_indices]` | 95.5 | 51.1 |

Most of the gain is from placement. Finding a small launch's shard by collecting its reads missed three caches per
call, because each slice has new offsets.

## Dtypes of user functions

Calling the function on made-up data fails on valid input (a matrix of ones is singular). The dtype is predicted, tasks
check it, and the launch is repeated with the real one. A launch that waits can also receive the late mismatch of an
earlier deferred launch. The first version would have taken that for its own and hidden a rollback; it now checks
whether the session recorded a fault.

## Plans for 600 shards

These figures count the reads of the planned stages for a (1200, 1000, 2000) float32 array, 9.6 GB. Nothing was executed.

| Operation | First plan | Current plan |
| --- | --- | --- |
| Rechunk from time steps to series: most blocks that one task reads, per stage | 25 and 96, with a regular intermediate grid | 24 and 25, with intermediate bounds taken from the finer grid |
| `mean(0)` over time-split blocks: tasks per merge level | 24, then 1 task that pulls 552 MB | 600, then 72, by also splitting the kept axes |
| 10,000 Zipf-distributed stations, 48 MB of output | 54 MB transferred; the first stage reads only local blocks | Unchanged |
