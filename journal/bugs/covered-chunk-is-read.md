# A chunk was read although an assignment had covered it

- **Found by:** the test of the connectors (`assigned_region_still_reads_damaged_chunk`); the variants by reading the code and
  by a seeded comparison with NumPy.
- **Symptom:** After `tas[fault.indexers] = np.nan` over a corrupt chunk or a removed file, `rolling` and `median` raised the same
  error again. After an assignment by labels or by a mask, every operation did.
- **Cause:** `Overlay` skipped its base only if one patch covered the whole region. Index arrays and masks became a `where` or a
  kernel over the whole base. Graphs, buffers and merged reads use bounding boxes.
- **Fix:** `Overlay` omits the chunks that its patches cover together (`primitives/coverage.py`). It splits a read only between
  chunks. Consecutive indices become one patch. If a merged read fails, its parts are read separately.
- **Failed attempts:** Omitting the chunks from `get_child_regions` too. Where files differ in their chunks, a piece may skip less
  than its whole, so a task could lack a stored operand. Only `get_continued_regions` and the evaluation omit them.
  Patches of zeros below masks, other indices and kernels, and keeping an `Overlay` as an operand of a `Graph`, were undone. They
  broke programs without any corrupt file: see `masked-copies-are-refused.md` and `coverage-test-stalls-driver.md`.
- **Cost:** A coverage test for each evaluated region that has a patch over a file. If files differ in their chunks, a chunk beside
  a covered one may be decoded more than once.
- **Test:** `tests/integration/test_covered_chunks.py`, `tests/unit/test_overlay_reads.py`.

**Open.** These cases still raise the read error, and give no wrong value:

- The key is a Boolean mask, a distributed array, or indices that are too many for a patch each and are not consecutive (`xfail`).
- The array does not fit, and a long chain of operations is folded into a `Graph`, whose steps read bounding boxes (`xfail`).
- The assigned value or the base contains an unstored kernel, so that the files are buffered separately (`xfail`).
- No single patch covers the chunk, and one evaluated region has more than 256 such chunks (`xfail`).
