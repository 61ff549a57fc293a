# A periodic signal made `to_netcdf` raise or hang

- **Found by:** test of the last fixes (`periodic_signal_fails_to_netcdf`). It was a regression of acb7a513, and was never released.
- **Symptom:** With h5netcdf and a timer of 1 ms, `RuntimeError: reentrant call inside GuardedFile.__repr__`. At 0.2 ms, a hang.
- **Cause:** Each signal made 124 calls of `signal.getsignal`, whose enum conversion formats the handler, so signals nested.
- **Fix:** `GuardedFile` calls `_signal.getsignal`, which converts nothing.
- **Failed attempts:** None.
- **Cost:** It uses a private module of CPython.
- **Test:** `tests/unit/test_guarded_file_signals.py`.
