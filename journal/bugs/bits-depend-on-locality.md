# A crash changed the bits of a built-in ufunc

- **Found by:** core leads, fault histories, core test.
- **Symptom:** After one crash, `np.exp` of a view and its copy differed silently, or plain arithmetic was rolled back as not
  reproducible (`node_crash_mixes_bits_of_two_executions`, `node_crash_rolls_back_builtin_ufunc`,
  `nan_sign_makes_replay_of_arithmetic_fail`).
- **Cause:** NumPy selects its loop by strides. A stage without a kernel got a strided view of a local block and a contiguous copy
  of a remote one, and a crash changes which it is.
- **Fix:** `ExpressionReader` copies a strided region unless the task's box is contiguous in its block, which does not depend on
  the block's location.
- **Failed attempts:** None.
- **Cost:** One copy of such an operand.
- **Test:** `tests/faults/test_replayed_bits.py`.
