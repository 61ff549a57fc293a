# The SVD of a 1:4 matrix uses Gram matrices in rounds

EOFs of 15,000 days on 60,000 cells are the SVD of a 1:4 matrix. TSQR needs a ratio of 8, so that was one task, and was refused above
2 GiB. TSQR also refused a long matrix with thousands of columns, because one task factors all the stacked triangles.

Only the last option was built. The others were rejected on operation counts, for m = 4n:

| Option | Why not |
| --- | --- |
| TSQR with smaller groups and a tree | Leaves of n by n and merges of 2n by n leave a serial path as long as the whole factorization |
| Block Gram-Schmidt or shifted Cholesky QR, then the SVD of R | The SVD of R stays serial, and is about half of NumPy's time. Exactly zero columns need special cases |
| One-sided block Jacobi | Fully parallel, but about 250 n³ operations, and hundreds of shuffles of the whole matrix |
| One Gram matrix | Singular values below 1e-8 of the largest are lost, and their left vectors are not orthogonal. Anomalies always have such a value |
| **Gram matrices in rounds** | |

A round accepts the singular values down to a fixed ratio of its largest: 1e-4 for single precision, which computes in double, and 0.02
for double. The next round decomposes the rest, after two projections against the accepted vectors. A remainder at the level of rounding
is replaced by random vectors, which the same rounds make orthonormal. The serial part is one `eigh` per round.

A 3,000 by 12,000 matrix of anomalies with a red spectrum, on 8 executors of a loaded machine, once each, against NumPy on one core,
which is what the single task ran:

| dtype | Before | After | Error of the values | Of the product | Of orthogonality |
| --- | --- | --- | --- | --- | --- |
| `float32` | 80 s | 16 s | 0 | 2e-6 | 4e-7 |
| `float64` | 75 s | 31 s | 9e-16 | 5e-14 | 5e-14 |

TSQR stays where it fits: it is one launch, does not wait, and needs no copy in double precision.
