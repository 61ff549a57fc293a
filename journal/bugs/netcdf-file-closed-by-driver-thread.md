# A background thread closes an unclosed NetCDF file (open)

- **Found by:** the client test (`driver_thread_closes_netcdf_file_and_crashes_client`).
- **Symptom:** A single-threaded loop of `total += netCDF4.Dataset(path)["t"][:]` over 600 files ends the client with a segmentation fault,
  an abort or "NetCDF: HDF error". Release 0.3.0 crashes too. Closing each file prevents it.
- **Cause:** An unclosed `Dataset` is in a reference cycle. Automatic collections also run in the driver and transfer threads, which then call
  `nc_close` while the program is inside netCDF-C. That library releases the GIL and is not thread-safe.
- **Fix:** None. CPython cannot disable collections for one thread.
- **Failed attempts:** A function in `gc.callbacks` kept every `Dataset` alive during the collections of those threads. The loop then finished, but
  the survivors moved to the oldest generation: 863 descriptors were open in a loop over 1,500 files, against 81 with NumPy.
  Programs that are correct would reach the usual limit of 1,024.
- **Cost:** None.
- **Test:** `tests/known_issues/test_netcdf_finalizers.py`, an expected failure.
