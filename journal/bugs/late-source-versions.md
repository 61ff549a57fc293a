# A source's version was taken after a part of it had been read

**Found by:** connector test; connector leads; public reports

**Symptom:** Datasets mixed old packing, coordinates or scalars with new values (`zarr_chunked_after_overwrite_uses_old_packing`, `zarr_opened_during_replacement_mixes_versions`, `grib_replaced_during_opening_mixes_versions`, `backend_with_slots_misses_change_before_chunking`, `scalar_variables_change_after_overwrite`, `persisted_dataset_loses_scalars_with_its_store`).

**Cause:** Zarr arrays were identified at `.chunk()`, without attributes, and other engines' files after the engine had read them. Scalars stayed lazy readers.

**Fix:** Opening takes the snapshots first, compares the decoding attributes, and then loads scalars and indexes. Another engine's file is fingerprinted around its opening.

**Failed attempts:** Loading the scalars after chunking left a window, which the test of moments found. Comparing all attributes was rejected, because stale consolidated titles are harmless and common. The test of the file fixes found that the program's own updates then broke a loop over slabs (`own_write_breaks_dataset_that_is_chunked_later`), so those discard the recorded version.

**Cost:** One more read of metadata per variable. Opening without `chunks=` lists up to 20,000 chunks. Beyond that it reads the server's time and waits one second, and each read of a chunk takes one more request, for its modification time.

**Still open:** A chunk of such an archive that is removed before `.chunk()`, or changed on a store without times. A removed object has no time, so only a listing at opening could tell, and such archives are opened that way to avoid the listing. An ETag has no order, so it needs that listing too. Both are expected failures.

**Test:** `tests/integration/test_opened_versions.py`
