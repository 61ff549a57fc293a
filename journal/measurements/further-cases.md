# A second search for wrong values

**Problem.** The fixes for identity, stores and statements had been tested only by their authors, and the protocol for object
stores only on moto. So 155 new programs ran on clusters of real processes, against what NumPy or xarray give. The stores were
MinIO (2025-01-20) and Icechunk 2.6 on it, under Python 3.13. The programs were written after reading the code, so the rate of
failures says nothing about typical programs.

## Identity: 73 programs, 29 with wrong values

| Kind | Right at first | Wrong at first |
| --- | --- | --- |
| Generators | In `apply_ufunc`, `xr.map_blocks`, `map`, `map_overlap`, `apply_along_axis`; in a class, a default argument, a list, a source module; as items; in a frozen distribution, `scipy.stats.bootstrap`, pandas, Numba; in a deferred chain and a predicted loop | A global seed at the top level of a source or installed module. A generator in a package's submodule, object, class or default argument. One that a task creates and keeps, in a global, a cache, `map` or a package. A Sobol engine |
| Settings | A cleared cache, `singledispatch`, an accessor, the working directory, a registry, a change after a deferred line or a lazy result, after a failure | In an installed package: a dictionary, a cleared one, a submodule's constant, a computed one, a flag, a class attribute, an object, a replaced function, an array through a setter, a large array, a reload under a new variable, `rioxarray.set_options` |
| Edited files | A retry after a change of SQLite, a mapped file with its old mtime, a link, a glob, package data, `.env`, a `.py` file, NetCDF, Zarr, a variable, a module, a Numba global. A lazy result whose file or package changed raises | After a successful launch: package data, and a hidden file, that an import had read |
| Readers | A GDAL subdataset by a relative path; arrays that change after `asarray` | A VRT's source, a raster in an archive, an ENVI header, an engine that names a directory |

Two remain, both in installed packages: a generator that is created on the first call, and a computed array above 4 KiB that
the client reassigns. The executor cannot import a package afresh to test the first. A digest would detect the second, but would
also reject tables that differ in the last bit between hosts. [Package state](../decisions/package-state.md) later closed both, and replaced the
method of the next paragraph.

**Settings of packages.** The client cannot tell what its program has assigned. A baseline from the source covers only literals,
and a snapshot on import needs a hook that precedes the import. So the client sends all public plain data of a small package,
and the executor assigns what differs. That costs the client 0.2 to 7.6 ms of CPU time per launch and the executor up to 2.3 ms
(24 packages; xgcm is the worst). Large packages are left out, since `numba.core.config` and the like describe the host.
What went wrong on the way:

- Walking the objects that a class holds sent a shared state. It changed between a launch and its retry, which reused nothing.
- Sending part of an object could give a length without its buffer, so an object is sent whole or not at all.
- Importing each module that has a setting would load plotting code in executors. Assignments now wait for the import.
- The import hook used an attribute that was assigned after it. On Python 3.13 `random.seed` imports `hashlib`, and no node started.

**Kept generators.** Reseeding one would need its creation to be intercepted, and would change `default_rng(0)` in a function
that means it. The executor instead runs one tile twice in a fresh copy of the function, and once in another. If the two calls
differ and the copies agree, every task would repeat the stream, and it raises. Triggering on any change of state would triple
the time of a slow function that caches a table, so a slow one must hold a generator or cache a function that seeds.

## Stores and credentials: 46 programs

Right at first: create, failed and repeated append, failed and successful overwrite of the source, and region, through s3fs
and obstore and in a versioned bucket's root; Zarr 2 to 3; a change of rank; odd names; sibling prefixes, groups and nested
URLs; mixed clients; threads that append or write regions; NaN over values; an append after a shrink; `simplecache`; foreign
files; lost replies; Icechunk with and without commits, transactions and `to_icechunk`. No secret reached a data directory, also
not compressed, from `key`, `username`, `client_kwargs`, a mapper, a zarr array, a tree, three forms of NetCDF, a signed URL, an
obstore provider, Icechunk, fsspec's configuration, or a function's closure or variables, stored or lazy.

| Finding | Outcome |
| --- | --- |
| Threads that wrote parts of one Icechunk chunk lost data: a fork never shows a conflict | Such writes run one at a time |
| A plan in a local obstore could never put a chunk where a directory had been | That store is a directory |
| `AWS_*` variables set after the nodes started, and `session=`, did not reach the tasks | They become options |
| A failed `rio.to_raster` destroyed the old file | It is staged |
| MinIO ignores the ETag in `DeleteObjects` | No other request fences a deletion there. Later closed by [announcements](../decisions/object-store-publication.md) |
| A URL with a password in `attrs` is published | Attributes are the user's data. The log has since been [encrypted](../decisions/stored-credentials.md) |
| After `simplecache::s3://`, s3fs has an instance on the wrong event loop | Also without a client |

## Statements: 36 programs

The region was the failing tile for views, overlaps, core dimensions, `xr.map_blocks`, dropped axes, deferred chains,
`errstate`, crashes, corrupt chunks and writes. Also right: items of `map`, the first of two errors, unpicklable errors,
`errno`, `sys.exit`, `inputs` before and after a repair, a rerun's draws, failed in-place updates, publications and
`save_mfdataset`, `cancel`, Ctrl-C, a full cluster, effects after a failure, a killed node, and an append, an update and
`unpublish` without a quorum. `get_fault(error)` follows `__context__`, so an unrelated error inside a handler gets the handled
error's fault; that stays, because libraries wrap errors that way. The rule has since been [narrowed](../../docs/guide/debugging.md) to errors that replace another.

Reading the code found one more: a request that failed after an object store's commit, or in the clean-up, raised although the
append was complete, so a retry appended twice. The writer now runs its plan once more and returns if that is confirmed. The
test fails each changing request in turn, before and after it takes effect.

## Round trips of a write

All on moto with 50 ms per request, at a load average near 40. Three alternating runs of five 2 MB writes took 1.14 to 1.30 s
before (median 1.22) and 1.00 to 1.29 s after (median 1.06). Each of these saves one round trip: listing the root without
s3fs's listing of the parent, taking the refusal of a conditional write as proof, and validating while the plan is made. Reading
the target's metadata without HEAD requests saves about three more in a prefix that has other objects.

`object_store --cores 4 --nodes 2 --rounds 5` took 6.34 s (5.48 to 7.43), against 7.45 s for precise and 6.11 s (5.76 to 8.35)
for pipelined Dask. The two writes take 4.3 s of that: about 30 round trips in sequence, and 0.8 to 1.1 s in which moto
completes 32 uploads. Next: overlap the check of the service with the metadata reads, and the two writes with each other.
The later steps are in [object-store-publication.md](../decisions/object-store-publication.md) and [object-store-round-trips.md](object-store-round-trips.md).
