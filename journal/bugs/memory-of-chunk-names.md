# Opening a remote array described every chunk

- **Found by:** the scripts of earlier bugs (`gcs_opening_memory`).
- **Symptom:** The client grew by 112 MiB for 200,000 chunks, where release 0.3.0 takes 93.
- **Cause:** To name the chunks that it may probe, an opening built the ranges of all cells along each axis.
- **Fix:** The names come from the cell counts.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/unit/test_zarr_sources.py`: `test_first_chunk_name_takes_no_memory_per_chunk`.
