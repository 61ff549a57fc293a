# A retry of a SciPy function reused no tile

**Found by.** A check of reuse after the fixes to functions.

**Symptom.** `tasks_reused` stayed 0.

**Cause.** SciPy's Cython modules appear in `sys.modules` under short names. They counted as packages without files, so the
installed code had no digest.

**Fix.** Such a module counts for the package that its spec names.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_retry_of_a_scipy_function_reuses_tiles`.
