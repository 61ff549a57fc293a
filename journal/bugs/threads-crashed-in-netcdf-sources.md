# Threads of a client crashed while they read a NetCDF source

- **Found by:** test of read-only clients
- **Symptom:** A segmentation fault, or a false `CorruptSourceError`, when several threads read a published reference. `fault.inputs` had the same risk.
- **Cause:** The sources were written for executors with one thread. They called netCDF-C without a lock, and shared one open file.
- **Fix:** A read holds a lock of the process, and that of xarray if xarray is imported.
- **Failed attempts:** None.
- **Cost:** A client reads one NetCDF file at a time, as xarray does.
- **Test:** `tests/integration/test_reopened_files.py`: `test_threads_of_the_client_read_one_netcdf_file_at_a_time`.
