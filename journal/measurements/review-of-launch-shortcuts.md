# Review of the import cache, seeded functions and cheaper reductions

## The cache of fresh imports gave wrong values, and is removed

Each case ran two programs, each with its own `LocalCluster`. A package's `SCALE` was 1 at its import in the first and 2 in the second, which then assigned 1.
The kept description also had 1, so nothing was sent, and the executors used their own 2.

| Why the default changed | The task used |
| --- | --- |
| The module was edited | 1 |
| An optional dependency was installed | 1 |
| The clock, as in a daily job that sets a package's `DATE = date.today()` to the previous day | **2** |
| A NetCDF file that the import reads through netCDF4 | **2** |
| A symbolic link `current` that the import resolves | **2** |
| The module was edited, and is installed under `/dev/shm` | **2** |
| `SLURM_NTASKS`, read from a copy of the environment | **2** |

The last three could be repaired, but not the clock or the NetCDF file: `date.today()` and a C library's `open` raise no audit event. An expiry would only make the error rarer.
The removal costs 8 to 9 s in the first call of xclim or xsdba, by the figures in `../decisions/package-state.md`, which also names a safe design.

## A cached `hash` had another value in tasks

`hash` became a pure builtin so that `random.Random(hash(...))` fuses. The entries of a `functools.cache` of a pure function are not sent, so a cached
`hash(name) % 2**32` was computed again with the nodes' `PYTHONHASHSEED`. `is_deterministic` now refuses `hash`. Fusion is unaffected.
