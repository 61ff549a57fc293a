# A linear ramp of a large integer array was off by one

- **Found by:** the test of [the padding of large arrays](large-padding-refused.md) (`integer_linear_ramp_is_off_by_one`). No release has it.
- **Symptom:** `np.pad(..., "linear_ramp")` differed from NumPy's by 1 in hundreds of cells.
- **Cause:** `np.linspace` chooses its formula by whether any ramp is flat, and each block decided that alone. Integer ramps are floored.
- **Fix:** A reduction decides it for each side of the whole array.
- **Failed attempts:** None.
- **Cost:** Two reductions of an edge per padded axis.
- **Test:** `test_integer_ramps_equal_those_of_numpy`.
