# A retry into scratch repeated every tile, or conflicted with itself

- **Found by:** Tests of results beyond memory, with a slow function that raises in a late tile.
- **Symptom:** The retry adopted 1 of 115 finished tiles. If the function varied in a way that no detector sees, about one retry in three ran four times and raised `ScratchConflictError`.
- **Cause:** A block is released once it is written, a node kept no result without its blocks, and the client deleted the objects of the failed launch. A retry that did adopt
  tiles wrote them before its sample found them stale. The reissue then conflicted with those objects, and left kept results for the next attempt to adopt.
- **Fix:** A node keeps the input keys of a released block, with the expression that reads its object. A retry with equal keys loads the block, and adopts it as usual. If the object
  is gone, the tile runs. The client keeps the objects of a launch that ran for 2 s or more. The launch that follows a conflict adopts nothing.
- **Failed attempts:** None was built. Keeping released blocks in the nodes' cache saves only what fits, which is nothing at scale. Writing into the failed launch's array would
  have to replace the objects whose inputs have changed, and objects never change.
- **Cost:** Those objects are no longer deleted within a second of the failure, but by the next launch that writes scratch, after an hour, or at `close()`. The retry copies them, so
  it needs their space twice, and starts again without them if a write fails. It took 1.2 s after a first attempt of 9.6 s. After an epoch in the failed launch, the tiles written before it run again.
- **Test:** `tests/integration/test_scratch_retries.py`.
