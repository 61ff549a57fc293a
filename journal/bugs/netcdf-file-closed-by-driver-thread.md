# A background thread closed an unclosed NetCDF file

- **Symptom:** A single-threaded loop of `total += netCDF4.Dataset(path)["t"][:]` ended the client with a segmentation fault or an abort.
- **Cause:** An unclosed `Dataset` is in a reference cycle. Automatic collections also run in the driver and transfer threads, which then call
  `nc_close` while the program is inside netCDF-C. That library releases the GIL and is not thread-safe.
- **Fix:** `driver/netcdf_finalizers.py`. Before a collection in one of those threads, a function in `gc.callbacks` takes references to the
  datasets and xarray's file managers in the collected generations. The next collection in a user's thread releases them, and after 128 open
  datasets the next launch runs a full one. In the main thread the callback executes no bytecode, because CPython would discard a `KeyboardInterrupt` in it.
- **Result:** A loop of 1,000 files with 400 compressed chunks each crashed in 2 of 2 runs before, and finished in 2 of 2 afterwards. Over
  1,500 small files, at most 159 descriptors were open, against 104 without the callback.
- **Failed attempts:** Without the full collection, the survivors stayed in the oldest generation: 863 descriptors in that loop. Filtering
  `gc.get_objects()` in Python held all young objects across a thread switch, so the driver thread finalized the object that unlocks a launch.
  So did a filter with `itertools.tee`, whose buffer was among the young objects and formed a cycle.
  The first release was a pending call in the main thread. It could run between the callback and the collection: with a switch interval of 10 µs,
  the driver thread closed 690 of 11,493 files, and now none of 11,325. It never ran while the main thread was in `Thread.join`: a worker's
  loop reached 13,080 descriptors, and now 155. Releasing in the waits for the driver thread failed too, because safe launches do not wait.
- **Cost:** CPU time of a collection in a background thread once netCDF4 is imported, on a loaded machine: 0.12 to 0.18 ms instead of 0.07 ms for
  the youngest generation, and 0.86 s instead of 0.47 s for all of 3 million objects. With one scan per type, that was 0.25 ms and 1.41 s.
- **Remainder:** Another library's later callback permits a thread switch, in which a file could be opened and dropped. Threads of libraries other than
  Zarr and fsspec collect as they do without `reorder`. A [review](../measurements/review-of-changed-fault-tests.md) closed two more routes.
- **Test:** `tests/known_issues/test_netcdf_finalizers.py`.
- **Audit hooks:** Two tests of a full run raised "began inside another launch". `gc.get_objects` runs the process's audit hooks, of which opening a file
  through an engine installs one. The main thread then ran while the list of a younger generation held a launch's exit function, whose finalizer
  released the session's lock in the wrong thread. Each generation is now filtered before the next is listed, the youngest last.
  The error returned in two tests of a later run: `id` raises an audit event too, and the filter called it for each object. The test had
  counted references only for the event of `gc.get_objects`, and now does so for every event. The filter uses `object.__hash__`.
