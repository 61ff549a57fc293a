# A padded array could not be read

- **Found by:** notebook test.
- **Symptom:** `compute()` of `np.pad` with a statistic, `linear_ramp` or odd reflection raised `ClusterMemoryError` on an empty cluster.
- **Cause:** One task held all padded axes whole, so its result was one block of up to the whole array.
- **Fix:** If that block exceeds half of an executor's memory, the axes are padded in turn, as NumPy does. Tasks return only the new
  elements, which are concatenated with the array.
- **Failed attempts:** None.
- **Cost:** One pass per padded axis. As on any tiled array, a mean or a floating-point ramp can round differently from NumPy's: `np.linspace`
  chooses its formula by whether any ramp of the block is flat.
- **Test:** `tests/integration/test_large_padding.py`.
