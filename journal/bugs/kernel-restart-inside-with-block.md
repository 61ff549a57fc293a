# A kernel restart inside a with block freed all arrays

- **Found by:** client test
- **Symptom:** `kernel_restart_inside_with_block_frees_committed_arrays`.
- **Cause:** The interrupt that precedes a restart closed the client like the end of a script.
- **Fix:** In a kernel, an interrupted `with` block keeps the arrays.
- **Failed attempts:** None.
- **Cost:** They stay after a plain interrupt too, until `recover_arrays()`.
- **Test:** `tests/integration/test_retained_arrays.py`: `test_interrupted_with_block_of_a_kernel_keeps_the_arrays`.
