# A chunk was read although an assignment had covered it

- **Found by:** the tester of the connectors (`assigned_region_still_reads_damaged_chunk`); the variants by reading the code and
  by a seeded comparison with NumPy.
- **Symptom:** After `tas[fault.indexers] = np.nan` over a corrupt chunk or a removed file, `rolling` and `median` raised the same
  error again. After an assignment by labels or by a mask, every operation did.
- **Cause:** `Overlay` skipped its base only if one patch covered the whole region. Index arrays and masks became a `where` or a
  kernel over the whole base. Graphs, buffers and merged reads use bounding boxes.
- **Fix:** `Overlay` omits the chunks that its patches cover together (`primitives/coverage.py`). It splits a read only between
  chunks. Consecutive indices become one patch, and other indices and masks put zeros in the covered chunks of their base. So does
  a patch that is an unstored kernel. An `Overlay` that skips chunks stays an operand of a `Graph`. If a merged read fails, its
  parts are read separately.
- **Failed attempts:** Omitting the chunks from `get_child_regions` too. Where files differ in their chunks, a piece may skip less
  than its whole, so a task could lack a stored operand. Only `get_continued_regions` and the evaluation omit them.
  Keeping the `Overlay` of a loop as an operand added terms to every later patch, so that the patches were stored.
- **Cost:** A coverage test for each evaluated region that has a patch over a file. Up to 128 more terms per assignment. If files
  differ in their chunks, a chunk beside a covered one may be decoded more than once.
- **Test:** `tests/integration/test_covered_chunks.py`, `tests/unit/test_overlay_reads.py`.

**Open.** These cases still raise the read error, and give no wrong value:

- The index or mask is a distributed array, whose values the driver does not have (`xfail`).
- One index or mask covers more than 64 separate boxes of chunks (`xfail`). More terms could force a large array to be stored.
- The array does not fit, a long chain of operations is folded into a `Graph`, and the `Overlay` becomes a step: a patch reads
  an earlier assignment (`xfail`), the patches have more than 256 terms, or it already contains a `Graph`.
- By reading the code: the base of the assignment contains an unstored kernel, so that its files are buffered separately.
