# Functions that need a whole axis

Sorts and products whose results do not fit are in [large-sorts-and-products.md](large-sorts-and-products.md).

## Problem

Sorts, quantiles, scans, FFTs and factorizations need an axis whole, and climate archives are usually split along
exactly that axis (time). A stage's read regions are fixed when it is launched, so the textbook algorithms whose
exchange depends on the values (sample sort, quickselect) do not fit in one launch.

Two cases: many short lanes (a quantile per grid cell), where a task reads its lanes across tiles; and few lanes that
are longer than a block (the median of everything), which need an algorithm of their own.

## Measurements

Two nodes with four executors each on one 32-core AMD EPYC host, against NumPy 2.4.6 on one thread, alternately, median
of three. The cluster's time includes reading a sample of the result and a sync. Other jobs kept the host's load average
between 26 and 87, so repeated figures differ by up to 2x, and the cluster never had its eight cores to itself.

| Call | Input | NumPy, ms | Cluster, ms (worst) |
| --- | --- | --- | --- |
| `nanquantile(axis=0)`, 2 quantiles | 1460x180x180 float32, split by time | 1656 | 76 (135) |
| `lstsq`, 32,400 right-hand sides | same | 1226 | 139 (199) |
| `cumsum(axis=0)` | same | 240 | 52 (93) |
| `rfft(axis=0)` | same | 890 | 309 (314) |
| `sort(axis=0)` | same | 266 | 173 (173) |
| `gradient(axis=0)` | same | 101 | 91 (109) |
| `histogram` | same | 365 | 138 (148) |
| `nonzero(x > 2)` | same | 337 | 87 (88) |
| `einsum("tyx,yx->t")` | same | 61 | 36 (37) |
| `einsum("tyx,tyx->yx")` | same | 21 | 24 (31) |
| `median` | 40 million float32 | 867 | 130 (171) |
| `sort` | same | 361 | 563 (628) |
| `argsort` | same | 5665 | 3809 (4385) |
| `norm` | same | 15 | 44 (51) |
| `unique` | 40 million int64, 1,000 values | 1626 | 688 (735) |
| `bincount` | same | 81 | 98 (119) |
| `solve` | 1 million 2x2 | 116 | 63 (64) |
| `matmul` | 3000x3000 | 1449 | 370 (742) |
| `svd` | 500,000x50 | 4336 | 685 (687) |
| matrix times vector | same | 19 | 48 (111) |

On inputs of about 10,000 elements, a safe call returns in 0.4 to 0.6 ms and `solve` in 2.6 ms; with a read of the
result they take 4 to 9 ms, as does `x + 1` (4 ms). That fixed cost and the wait for a core are also a large part of
the calls above that NumPy finishes in 20 ms.

## Quantiles per lane

On 1000x100x100 float32, one thread: `np.nanquantile` 564 ms, `np.quantile` 137 ms, `np.partition` with two ranks 126 ms,
with one rank 30 ms, and a full sort 31 ms after a 21 ms transposing copy. Partitioning looked like the obvious choice,
but with several ranks it is four times slower than sorting, and each lane has its own ranks once it has NaN. The kernel
sorts, counts the NaN at the end of each lane and interpolates all lanes at once. The 13 methods needed no formulas: the
fractional rank of a quantile is the same quantile of `arange(count)`, evaluated once per distinct count.

## Sorting a long lane

Columnsort has fixed exchanges, so it is one safe launch and skew cannot overload a task. Sample sort would sort twice
instead of three times, but needs the driver between its steps; it was not built.

| Version | `sort`, against NumPy | `argsort` |
| --- | --- | --- |
| Four full sorts | 633 against 434 ms | 4283 against 6658 ms |
| The fourth step merges only the s² elements on each side of a boundary (s columns) | 445 against 523 ms | 3172 against 7428 ms |
| Also sorting in the output block (load average 47 to 87, against about 30 above) | 563 against 361 ms | 3809 against 5665 ms |

The last change removes a copy per step, but its gain was not measurable under that load. With three sorts, eight cores
can be at most 2.7 times faster than one, so this method is for arrays that do not fit in one task, not for speed.

## The median of a long lane

Sorting and then reading two elements took 552 ms against NumPy's 543. Radix selection (11 bits per pass, three passes
for float32) moves no data and took 101 ms against 584. Sorting remains for several lanes or more than 16 quantiles.

## Scans

A scan per block plus a carry avoids the exchange, but rounds differently from NumPy, and for products a block's own
total can overflow where the running product is zero. Lanes that fit in a block are therefore read whole. Along a
leading axis, one `np.add` per row took 10 ms where `np.cumsum` took 50, with the same order of additions.

## Contractions

`np.einsum(optimize=True)` is not always faster. On 1000x100x100 float32, without and with it: weights of the same dtype
5.2 and 2.5 ms; float64 weights 11 and 29 ms; a Boolean mask 7.8 and 71 ms; `abc,abc->bc` 6.1 and 11 ms. It first copies
operands into matrices, so the kernel uses it only for matrix products, and for matrix-vector products without a cast.
`outer` was a contraction at first; the array API suite found that this turns -0.0 into 0.0, so it is a multiplication.

## nonzero

Masking a broadcast `arange` once per axis took 461 ms against NumPy's 199. Counting once and writing all axes in one
stage took 70 ms against 204.
