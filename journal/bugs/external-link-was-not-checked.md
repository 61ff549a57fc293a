# A variable behind an HDF5 external link took new values

- **Found by:** connector test
- **Symptom:** After the linked file was replaced, an open array had its values.
- **Cause:** Only virtual and external sources were fingerprinted, only for variables without chunks, and only when the variable was chunked.
- **Fix:** The file that holds the dataset is fingerprinted too. A local source whose `ctime` follows the opening counts as changed.
- **Failed attempts:** Examining each variable made the opening of 50 files with four variables take 0.60 to 0.72 s, in place of 0.38 to 0.45 s.
- **Cost:** h5py lists the links of each file once.
- **Test:** `tests/integration/test_reopened_files.py`: `test_replaced_file_behind_an_external_link_is_detected`.
