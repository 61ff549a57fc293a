# A path with `#`, `?` or `;` opened another store

- **Found by:** third client test, as a lead.
- **Symptom:** With zarr-python 3.5, `ro.from_zarr("run#1")` and `xr.open_zarr` returned the values of `run`. The write had used the whole path.
- **Cause:** That release parses a `str` as a URL, and keeps only its path.
- **Fix:** Openings pass a `Path` or a `LocalStore`, as writes do.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_store_paths.py`. It fails without the fix only with that release, which needs Python 3.12.
