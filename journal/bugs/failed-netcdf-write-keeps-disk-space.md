# A failed NetCDF write kept the disk full until the client ended

- **Found by:** a lead without a script, reproduced on a small `tmpfs`.
- **Symptom:** After a compressed write of NumPy data had filled the disk, the directory was empty and no byte was free.
- **Cause:** The NetCDF library does not close a file that it cannot flush, so the removed staged file stayed allocated.
- **Fix:** A failed write truncates its staged files.
- **Failed attempts:** None.
- **Cost:** The descriptor still leaks.
- **Test:** `tests/integration/test_write_failures.py`: `test_failed_write_frees_the_space_of_a_file_that_stays_open`.
