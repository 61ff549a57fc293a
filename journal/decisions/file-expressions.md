# Expressions over files

Many operations that are stored here now stay expressions: see [lazy-results.md](lazy-results.md) and [recomputed-results.md](recomputed-results.md).

## Problem

Every result was stored. `(t - 273.15)[0]` stored the whole variable twice, or raised `ClusterMemoryError`, and so did
`t[3, 4, 5] = 0`. No analysis of an archive larger than the cluster could use a named intermediate.

## Decision

Selection, concatenation, assignment and arithmetic that cannot fail stay expressions if they read a file.
`MaterializationPolicy` holds every rule for what is stored.

- Elementwise functions become one `Formula`: a straight-line program with each operand and each common subexpression
  once. Nested function nodes would grow exponentially under `x = x * x + x`.
- A selection is pushed through a formula to its operands, and drops the files of a concatenation that it does not reach.
- A formula runs in strips of 65,536 elements. A function that is not exactly rounded always receives contiguous input of
  at least two elements, because NumPy selects loops with different rounding by stride and by length.
- Each instruction keeps its source line and the conditions that the line reported, so a warning that appears at the read
  names the operation.

## What it gains

A 531 MB Blosc store of 128 time steps, on 4 nodes of one executor with 4 host labels. The expression is the saturation
vapor pressure, which has six operations including `exp`. Medians of three runs after a first one, on a shared host with
a load average of 40 to 95 for 32 cores, so the CPU time of the nodes and executors is the better figure.

| Analysis | Every result stored (7cd7d75) | Expressions |
| --- | --- | --- |
| One time step of the expression | 1.04 s, 1.32 CPU-s | 0.05 s, 0.02 CPU-s |
| Two stations of it | 0.81 s, 0.75 CPU-s | 0.15 s, 0.31 CPU-s |
| Its mean over time | 0.92 s, 0.91 CPU-s | 0.54 s, 1.18 CPU-s |
| Assign one cell, and reduce its time step | 0.27 s, 0.57 CPU-s | 0.03 s, 0.01 CPU-s |

The old CPU times omit executors that were killed during the run (see the last section), so they are too low.

Each mechanism by itself, in one process, where reading and decoding alone take 0.38 CPU-s:

| Mechanism | Without | With |
| --- | --- | --- |
| Strips, for the vapor pressure | 0.88 CPU-s | 0.53 CPU-s |
| One read for the operands that share chunks, for a sum of three shifted slices | 1.70 CPU-s | 0.52 CPU-s |

| Later change | Before | After |
| --- | --- | --- |
| Joined selections of one base become one indexed read: 3,000 stations of 400 NetCDF files | 1.2 million terms; the join took 80 s and its node was evicted | The join takes 3 s, at a load average of about 60 |
| Large outer products stay expressions: xarray's `polyval` | Three float64 arrays of the archive's shape were stored | None |

## The cost: repeated use

An expression is evaluated by each consumer. The table has the same expression, reduced several times.

| Uses | Stored at its line (7cd7d75) | Expression | Expression, with `persist()` |
| --- | --- | --- | --- |
| 1 | 0.97 s | 0.37 s, 0.76 CPU-s | 0.34 s, 0.78 CPU-s |
| 2 | 0.89 s | 0.49 s, 1.16 CPU-s | 0.38 s, 0.87 CPU-s |
| 4 | 1.07 s | 1.04 s, 2.23 CPU-s | 0.52 s, 1.02 CPU-s |
| 8 | 1.24 s | 1.76 s, 4.19 CPU-s | 0.58 s, 1.33 CPU-s |

The old design wins from about five uses. Storing the fused result, which is what `persist()` does, wins from two. With
too little memory for the executors' cache of decoded chunks, eight uses take 6.64 CPU-s, so that cache saves 37%.

The last column is also the best case of a policy that stores an expression by itself once it has been used twice. That
policy was not adopted. A stored array takes two copies, is committed, and counts against the capacity, so a read could
make an unrelated later line raise `ClusterMemoryError`, and a lazy array has no such cost. The decoded cache can be
evicted, and `persist()` states the user's intention.

## Wrong guesses

- **A piece of a region reads a subset of what the region reads.** Index runs and sparse slices bridged other gaps in a
  piece than in the whole, so a streaming task could ask for elements that its node had not fetched. The gaps are now
  chosen independently of the region.
- **A small result needs one task.** A lookup of 1,000 stations in a stored array that is tiled by time was planned by
  the size of its result, and one task read every block: 281% of `memory_limit`. A point lookup now keeps the layout of
  its base, and peaks at 75%.
- **A small read is slow because the host is loaded.** The minimum of one time step took 85 ms, of which the task took 4.
  The launch was dispatched twice. numcodecs creates a semaphore at its first Blosc call, and importing h5py runs
  `uname -p`. Either ends a confined executor, and the launch then ran again as one with side effects. That happened
  on every launch, and for Blosc already in 7cd7d75, but no test looked at `effect_reissues` for built-in reads. The same
  call now takes 14 ms.
