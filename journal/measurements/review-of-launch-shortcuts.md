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

## A full cluster refused a strided read

Compacting `array[::60]` on the nodes needs space there, so the read raised `ClusterMemoryError` when a program most needs to get its data out.
Without that space the gaps now travel, up to `max_gather_bytes`.

## What held

| Mechanism | Cases |
| --- | --- |
| Means, sums, `argmax`, formulas and strided reads | 1,704 random cases against NumPy and plain xarray: ten dtypes, NaN of both signs, infinities, constant and all-NaN series, empty axes. All values and error types agreed. One `std` of float16 with infinities gave a second "invalid value" warning |
| Seeds of `None`, also for one tile only, and from the clock or the process id | Loops drew new numbers in each launch, and results that do not fit were refused at their line. With a node killed in a loop of 400 launches, values that had been read stayed, and the seeded loop equaled NumPy's |
| A seed from `hash(float("nan"))`, which is an address | A result that does not fit is accepted, and its read raises `RecomputationError` |
| Equal copies, attributes and local functions of a package | 20 consecutive changes, each followed by 12 functions, among them `-0.0` for `0.0`, a replaced `__dict__`, defaults and closure cells |
| The decimal context for object arrays | Operators, sums, a loop of `map_blocks`, a keyword argument and `ro.map` |
