# A file that was opened again after `cp` had the old packing

- **Found by:** connector test
- **Symptom:** New stored integers were unpacked with the old `scale_factor`, and labelled with the old coordinates. The same happened for a replaced URL with `#mode=bytes`.
- **Cause:** HDF5 gives a new handle the cached metadata of any open handle with the same inode, or the same URL.
- **Fix:** An opening closes the handles of older versions of its inode, whose datasets then raise `SourceChangedError`. Each opening of a URL adds a random field to the fragment, which is never sent.
- **Failed attempts:** None.
- **Cost:** None measured. A handle that xarray opened before the client connected is closed too, whatever its version. One that the program has opened with netCDF4 itself cannot be: `tests/known_issues/test_file_reads.py`.
- **Test:** `tests/integration/test_reopened_files.py`: `test_file_that_is_overwritten_in_place_is_opened_again`; `tests/integration/test_byte_range_files.py`: `test_replaced_url_is_opened_again`.
