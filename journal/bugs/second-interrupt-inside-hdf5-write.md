# A handler that another handler installed could raise inside HDF5

- **Found by:** the test of the file fixes.
- **Symptom:** With a "press Ctrl-C again to abort" handler, the second Ctrl-C made `to_netcdf` publish wrong values, or crashed the client
  (`second_interrupt_publishes_damaged_netcdf`).
- **Cause:** `GuardedFile` [wrapped](interrupt-inside-hdf5-write.md) only the handlers that were installed when it was opened.
- **Fix:** After each handler, it wraps those that have changed.
- **Failed attempts:** None.
- **Cost:** Each signal during the write reads the table of handlers twice.
- **Test:** `tests/integration/test_netcdf_interrupts.py`: `test_interrupted_write_keeps_the_old_file_and_can_be_retried`.
