# The fault of a corrupt chunk covered an intact neighbor

- **Found by:** test of the fixes (`corrupt_chunk_region_covers_intact_chunk`).
- **Symptom:** With a corrupt last chunk of 10 days, `np.median` along time reported `tile_slices` of 110 days, so
  `x[fault.tile_slices] = np.nan` erased 100 intact ones. No release has this bug.
- **Cause:** [The fix for overfilled nodes](pass-overfills-nodes.md) merged the tiles of a buffer's loop, and a fault names a tile.
- **Fix:** The merged tiles decide only the blocks and their placement. The loop keeps the original tiles.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_buffer_placement.py`.
