# The files of one write were published one by one

- **Found by:** earlier records, connector test, connector leads.
- **Symptom:** A killed `save_mfdataset` left old and new files. Ctrl-C left a raster with its old sidecar file, and a symbolic
  link lost its own (`save_mfdataset_publishes_partially`, `raster_interrupt_leaves_old_sidecar`,
  `raster_through_symbolic_link_loses_its_sidecar`).
- **Cause:** Each file had its own publication, and sidecar files had none.
- **Fix:** `publish_files` locks all targets in sorted order and records one plan, to which each lock links. A process that
  outlives the client applies it. A link and its target both get the sidecar files.
- **Failed attempts:** None.
- **Cost:** One short process per write of several files.
- **Test:** `tests/integration/test_write_failures.py`; the sidecar tests of `tests/optional_packages/test_raster_writes.py`.
