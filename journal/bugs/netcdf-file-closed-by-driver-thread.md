# A background thread closed an unclosed NetCDF file

- **Symptom:** A single-threaded loop of `total += netCDF4.Dataset(path)["t"][:]` ended the client with a segmentation fault or an abort.
- **Cause:** An unclosed `Dataset` is in a reference cycle. Automatic collections also run in the driver and transfer threads, which then call
  `nc_close` while the program is inside netCDF-C. That library releases the GIL and is not thread-safe.
- **Fix:** `driver/netcdf_finalizers.py`. Before a collection in one of those threads, a function in `gc.callbacks` takes references to the
  datasets and xarray's file managers in the collected generations. A pending call releases them in the main thread, and runs a full collection
  there after 128 datasets. In the main thread the callback executes no bytecode, because CPython would discard a `KeyboardInterrupt` in it.
- **Result:** A loop of 1,000 files with 400 compressed chunks each crashed in 2 of 2 runs before, and finished in 2 of 2 afterwards. Over
  1,500 small files, at most 159 descriptors were open, against 104 without the callback.
- **Failed attempts:** Without the full collection, the survivors stayed in the oldest generation: 863 descriptors in that loop. Filtering
  `gc.get_objects()` in Python held all young objects across a thread switch, so the driver thread finalized the object that unlocks a launch.
  So did a filter with `itertools.tee`, whose buffer was among the young objects and formed a cycle.
- **Remainder:** A file manager of an older generation whose last reference is in a young cycle is still finalized by the collecting thread, under
  xarray's lock. A main thread that is blocked runs no pending call, so files that a worker thread leaves unclosed stay open longer.
- **Test:** `tests/known_issues/test_netcdf_finalizers.py`.
