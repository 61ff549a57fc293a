# Fixes by release

The bugs that releases 0.2 to 0.4 fixed. Their own files in this directory have the causes.

## 0.4.0

Data and the cluster:

- A join no longer rolls back a short launch whose input file has been removed.
- Tasks with effects of a failed, cancelled, interrupted or replayed launch, or of a dead client, end before the program continues.
- A join, a returning node or another node's crash no longer repeats finished or running tiles with effects.
- A suspended client no longer gets `NodeLostError`; a crash during passes raises `NodeLostError` instead of `ClusterMemoryError`.
- Loops of row writes, many small results, snapshots, uploads and the results of `ro.map` stay within each node's and the client's memory.
- `recover_arrays()` no longer returns a predicted result; broadcast NumPy arrays are not uploaded in full; a nearly full cluster can read lazy results.
- Built-in operations give the same bits after a node loss, and NaN signs no longer cause `RecomputationError`.
- A lease that overload had extended no longer outlives a change of the leader.
- An assignment to an array from Icechunk or another unlisted store survives the client, if the array fits.
- `x = f(x)` and `dataset += 1` no longer end the durability of a saved array. If a restart loses the new value first, `recover_arrays()` returns the old one.
- `sync(durable=True)` waits for the repair of arrays that were saved earlier.
- A copy of a lost array no longer blocks all commits.
- Drains and orderly stops reported success and lost the only copies of blocks; `reorder down` returned before they were saved.
- Corrupt segments and overflow blocks could be read as data or confirmed as durable.
- A node that missed a restore served the blocks of another array; old coordinator disks undid commits silently.
- One full, failed or stalled disk made arrays unreadable, hung commits, or was blamed on a task.
- Stalled coordinator disks hung every commit; after 45 s they now count as failed.
- A restart or the upgrade from 0.2.0 edited `attrs`, functions and byte strings of published objects, and removed third-party readers.
- The repair of a nearly full cluster, and a task that spills, could wait forever.
- A copy of a temporary directory and the connection file of a running Slurm job were deleted.
- A coordinator that was down during a restore overwrote the restored cluster's commits when it returned.
- `reorder up` and `reorder init` advised removing an existing connection file, which has the key of its cluster's stored data.
- An elementwise result of at most 1 MiB that did not fit raised `ClusterMemoryError`.
- `--replace` of the wrong coordinator ended the quorum; `--trust-disk` ignored a torn log; an early client was rejected after an upgrade; parent directories were not private.
- Large descriptions never passed a slow client link; a route search missed a known relay; one failed host kept a Slurm cluster from forming; leases of a deposed leader outlived the fence.
- A full file system on one node failed every durable update, and the tasks of that node.
- Nodes without a data directory that joined first could hold both copies of a durable block.
- A node that lost only `blocks/identity` was refused.
- Ctrl-C did not cancel `reorder drain`; `reorder metrics` and `status --watch` kept replaced coordinators; `reorder logs` merged by local time.
- `x = ro.asarray(f(x.compute()))` keeps a saved array durable, whatever its shape.
- The successor of a saved array was freed while a fault or a reference cycle held the old array, after the client had died, when `close()` raised, or when the saved array was a constant.
- SIGTERM without a reachable coordinator deleted the only copies of blocks, and SIGHUP killed nodes during their final save.
- A restore over an existing directory used segments of another history. The recovery from old coordinator directories deleted blocks that had moved.
- Commits and repairs stored a block once for each snapshot that shares it, and a later client counted it as often.
- A full or failed disk raised before its shards had moved. A repair could stop forever at one node's `disk_limit`.
- `reorder down` failed while a coordinator was paused, and a completed `--replace` could not be repeated.
- Ctrl-C in `sync()`, or a broken pipe while it showed task output, could discard a deferred error.
- The blocks of a function's passes could be too large for small nodes.
- A backup that was copied without hard links exceeded `disk_limit` after its restore.
- The default `disk_limit` of a resumed cluster could exceed the file system, and an unrelated array could take the disk space of a durable update.
- Segments with equal inode numbers on different devices, as under overlayfs, were taken for one block.
- A node's crash stopped all servers of a command whose terminal had closed.
- A drain without space continued after its command was terminated. A power cut just after a restore could leave the cluster unable to start.
- `sync()`, `persist()` and `publish()` did not save the updates of a saved array while `Out` or a notebook's last traceback held the old value.
- Computations on a saved array raised `DataLostError` at every retry after a lost value had been assigned to it.
- A full ext4 file system killed executors and nodes with `SIGBUS`, which could lose committed data.
- `sync()` did not save the update of a saved array that a notebook had taken back from `Out`.
- Durable updates failed for disk space that a failed save had taken, or that a repair was about to free.
- A function along time over an archive with few chunks per map overfilled half of the nodes.
- `get_published_names()` of a client that the cluster had stopped or rejected returned its former names. It raises `ClusterError`.
- A new local cluster could take the port of another that was restarting.

Files:

- A NetCDF update matches dimensions by name, and no longer corrupts character arrays or Booleans.
- An update no longer relabels groups that inherit a coordinate.
- `.compute()` of `to_netcdf(compute=False)` writes only the chunked variables, and works with unlimited dimensions and `missing_value`.
- `compute=False` over the source of its own Dask data keeps the values.
- Writes of Dask data in worker processes no longer erase parts of chunks or damage NetCDF files.
- A full disk no longer publishes a damaged NetCDF or raster file, or crashes the client.
- `save_mfdataset`, and a raster with its sidecar files, are published as one update.
- `rio.to_raster` is staged with `compute=False` and for paths with a colon, keeps sidecar files through a symbolic link, and stores packed `Dataset` variables correctly.
- New groups and variables can be added to an Icechunk repository, and an inherited string width is widened.
- Transposed variable-length strings keep their positions in Zarr.
- Ctrl-C during `to_netcdf` no longer publishes a damaged file, crashes the client or breaks later writes.
- `to_netcdf(engine="scipy")` with an unlimited dimension no longer writes a scalar variable over a value of the second record (a bug of SciPy).
- Concurrent appends, region writes and new groups could lose one another, also through different paths to one store.
- An opened dataset could mix the packing, coordinates or scalars of two versions, or miss a change through `cp -p`, HTTP, a virtual dataset or a sidecar file.
- The plan of a killed client could overwrite a later write to an object store.
- A write could reach another directory, reset file modes, or break live arrays that read its target through references, obstore or an archive.
- With zarr-python 3.5, a path with `#`, `?` or `;` opened another store.
- A file that was renamed into place just after its opening, a replaced raster at a URL, and a changed chunk of a small array in a custom store or behind virtual chunks were not detected.
- A failed raster write to a URL damaged the old object. A replaced raster kept its `.prj` and world files, and an ENVI header named the staged file.
- A NetCDF update dropped `grid_mapping`. Integers with time units or an integer `scale_factor` could not be saved again.
- Ctrl-C during a NetCDF read or write could leave xarray's lock held.
- `simplecache::` URLs, relative Icechunk paths after `chdir`, chunked rasters in `/vsimem`, and a published S3 reference with a later client's keys could not be read.
- After an assignment by slices or consecutive labels covers a corrupt chunk or a removed file, later operations no longer raise its read error, and the region can be written back. The exceptions are in the known issues.
- An open `NamedTemporaryFile` stayed empty after `to_netcdf` or `rio.to_raster` wrote to its name.
- A redirect to another Zarr store, and changes of a remote NetCDF file that is chunked later, a remote raster without `chunks=` or a source of a VRT with up to 64 were not detected.
- Datasets that were opened with an xarray engine of the script all read with the globals of one opening.
- `Dataset.map_blocks` passes on unchanged cftime bounds, and its sub-daily time bounds can be saved.
- `to_netcdf(mode="a")` updates a variable that has both `_FillValue` and another `missing_value`.
- `rio.to_raster(dtype=...)` stored the wrong sign for an `_Unsigned` variable, and missing cells as valid if nodata did not fit the inherited dtype. Some `_Unsigned` variables and KMZ overlays could not be saved.
- The readers of rasters ignored GDAL's environment variables, `set_gdal_config`, HTTP credentials, `AWS_NO_SIGN_REQUEST` and its equivalents.
- A failed request for a raster's sidecar file unmasked its nodata values, also below a nested or warped VRT. An HTTP outage counted as a removed file.
- A replaced `zip::` URL, raster with an fsspec `opener`, or `/vsicurl_streaming/` raster gave the new values.
- Changes of a VRT's source named `http://`, `vrt://` or `GTIFF_DIR:`, or below a nested VRT with a signed URL, were not detected.
- A file with a filter of hdf5plugin counted as corrupt with `engine="h5netcdf"`.
- A `tar::` Zarr store gave wrong values and coordinates, and an unchanged `zip::` store, also below `simplecache::`, could raise `SourceChangedError`.
- A removed input that fsspec had opened failed unrelated writes. Errors of `to_zarr` did not name the variable.

Your functions:

- Fusion changed the results of functions that import a module, change a captured value or read the clock.
- Closures lost shared `nonlocal` variables; dataclass keys, `__setstate__`, slots, Enum attributes and class registries were wrong in tasks.
- The items of `ro.map` and object operands had their own copies of modules, and overlapping random streams.
- A failed or predicted task changed classes, NumPy operands or libraries for other launches.
- Tasks ran the top level of your modules again, used unreloaded edits, or took your module for the standard library's.
- Annotations were lost, or failed the launch, on Python 3.14. Stored functions of another Python version crashed executors.
- Deferred, predicted and reused tasks saw files as of another time, through compiled code, links, renames, `.py` files or a skewed clock. A discarded launch consumed a pipe.
- Tasks missed print options, warning filters, Dask and GDAL options, `sys.argv`, assigned constants and functions of NumPy, the settings of guessed engines, and cached tables of packages.
- A retry of a function that uses SciPy reused no finished tile.
- Slow or large functions repeated a kept random stream. Numba functions mixed old and new globals.
- Captured sets, caches, `np.nan`, views, hard masks, array attributes and converting subclasses changed on their way to tasks.
- With `side_effects=True`, an endless tile no longer hides the error of an earlier one.
- Tasks missed logger levels, MIME types, the default fill values of `np.ma`, and the globals of a module imported as `f"scenario_{index}"`.
- `toolz.curry` in a notebook, additions to `builtins`, globals in `pandas.eval`, interning classes with `__getnewargs__`, and a package's event loop in a context variable failed the launch.
- A function that 0.3.0 stored under another minor version of Python raises instead of crashing executors.
- Functions may use your own `msgspec.Struct`, sentinels, mpmath after sympy, and pint's default registry more than once.
- A new hard link to an installed file, as uv and conda make, replaced executors and could raise `UnrepeatableResultError`.
- `ro.map(draw, axes.flat)` drew on copies of the captured figure's axes.
- A package that a file's reader had imported kept the node's environment variables in your functions.
- A captured `scipy.stats.Normal` lost its parameters.
- `get_published`, `xr.map_blocks` and a write beside a custom `Store` overwrote a script's class in the client. A script's function that a task returns is the original.
- These failed the launch: `@np.errstate`, a `np.vectorize` that has been called, `np.frompyfunc`, annotations under `TYPE_CHECKING`, and unused lazy imports of absent packages. An exception that is a frozen dataclass lost its type.
- A task can return or raise an instance of a script's class that uses `cached_property`, `functools.cache`, `np.errstate` or `np.vectorize`.
- Each call of `ro.map` gets the environment variables, working directory, library options and raising warning filters with which its item was yielded.
- `%autoreload` updates the instances in an object array.

Arrays and errors:

- `find_failures` raises `SourceChangedError` after its source was overwritten; Ctrl-C is no longer lost while runahead forks.
- A failed write no longer changes aliasing; a repair through `ds["t"]` reaches `ds` after other variables were assigned; `fault.arrays` has the right views and order; an interrupted `connect` no longer blocks the cluster; `get_published` omits, with a warning, metadata whose classes an upgrade has changed.
- Comparisons with `pd.Timestamp`, sums of masks from Pillow, sorts of `float16`, integer labels of `idxmax`, rolling means of big-endian data, variables of `datetime64[D]`, `scipy.special.errstate`, floating-point errors of small matrix products, `chunk()` of object variables, and `chunk()` of a large broadcast.
- `publish`, reads and file writes beside a write in another thread no longer corrupt the catalog, stop the driver or mix versions. A cluster whose catalog 0.3.0 corrupted in this way opens again, without that one snapshot.
- `numpy_array[cluster_scalar]`, `np.float64(x)` and `np.array_equal` no longer lose a task error, a `NodeLostError` or Ctrl-C.
- Leaving `with ro.deferred()` waits for every client that was used in the block.
- Writes through the rows of an opened variable, or selections of its `stack`, `unstack` or `conj`, were lost.
- `np.average` and xarray's weighted mean of a constant floating-point series are exact.
- xarray's `polyfit` of degree 3 to 5 over dates or years was about 100 times less accurate than NumPy's.
- `flox.groupby_reduce` by distributed labels ignored `sort=False`, and gave `fill_value` for the `nansum` or `count` of a group of NaN.
- With bottleneck installed, `groupby_bins` of over two million `float32` labels had other edges than in plain xarray.
- A fault named a wrong region in `rolling_exp`, for `x - x.T` of a square file, and after a `groupby` in `python -c`, `exec` or `eval`.
- A rollback of `ds += other` left the variables discarded.
- On a cluster without room for a second version, `ds[indexer] = value` reads `value` before it changes any variable.
- `.str.split` and `.str.rsplit` of chunked strings raised.
- `fault.inputs` of `map_overlap` on an opened array began with a placeholder.
- Tiles of `xr.map_blocks` had no `encoding`.
- Ctrl-C at the start of a runahead fork could arrive as a `RuntimeError`.
- A SciPy ufunc with `where=` wrote wrong elements or crashed its executor.
- A loop such as `x = map_blocks(f, x, x)` on large chunks, whose results do not fit, took exponential time.
- `np.pad` with a statistic, `linear_ramp` or odd reflection could not be read if the padded axes exceeded a node's memory.
- Ctrl-C or an error at the end of a file write no longer lets a node loss roll back later lines.

## 0.3.0

Compute again any result that one of these may have affected.

- `groupby` put results under the wrong labels when a listed group was empty. It also lost coordinates, misordered the dimensions of
  quantiles, and ignored `min_count` for integers.
- `.str` methods and `vectorize=True` cut results to the width or dtype of the first element. `xr.map_blocks` rounded to a `float32` template,
  and lost coordinates and their attributes.
- Linear `interp` between equal values could differ from them in the last bit, which changed counts above a percentile in xclim.
- `xr.corr` of `float32` values with a large mean could exceed 1. `xr.cov` and `polyfit` mishandled infinity.
- A retry mixed in tiles from before a file, a package or a cached file had changed.
- In a loop, a launch could run a package's code from before its reload.
- `equals`, `identical` and `merge` reported a difference when a task failed.
- Relative paths of other libraries' readers, `zip://` URLs, empty listings and HDF5 integers of reduced precision gave wrong values.
- An Icechunk append could be lost. Clock skew, a refused copy or a pending Azure copy could destroy a store, and a failed
  `rio.to_raster` its old file.
- A task of an evicted node could overwrite what a later launch had written. An eviction for a link could remove the last copy of a block.

These changed no value:

- The fault of arithmetic on a file could name a chunk of the file instead of a tile of the array.
- A stored array of the SciPy engine could not be read with xarray 2026.12, nor one with an uncommon Zarr 3 codec with zarr 3.5.

## 0.2.0

- A launch that needs a broken link whose ends cannot be evicted raises `NodeLostError` after 5 epochs instead of 9.
- Wrong values: tasks that saw a later state of a file, state left by a discarded task, stale modules, recycled tiles,
  silent casts, ignored options, and fill values in place of missing or truncated data.
- Lost data: interrupted plain xarray writes, rollbacks that went too far, and commits with one copy during a repair.
- Hangs and dead clients: Ctrl-C at any point, oversized messages, a full coordinator disk, one-way partitions, and an
  endless tile that hid a lower tile's error.
