# A NaN made a contraction copy all of its sliding windows

- **Found by:** test of realistic sizes (`dot_with_nan_exceeds_memory_limit`).
- **Symptom:** `rolling().construct().dot(weights)` of a 47 MB file with a land mask took 607 MiB in one executor, with
  `memory_limit="512MiB"`. In 0.3.0 only an infinite result did so.
- **Cause:** A block with a non-finite result is repeated with `optimize=True`, to report its floating-point conditions. That
  copied and widened the whole window view.
- **Fix:** The repetition runs on slices of the output, with at most 2^20 elements per operand, or the terms of one sum.
- **Failed attempts:** None.
- **Cost:** A handler of `np.errstate(call=...)` can be called once per slice instead of once per block.
- **Test:** `tests/unit/test_einsum_conditions.py`.
