# A strided big-endian array became little-endian in tasks

**Found by.** Programs that compare `ro.map` with the list comprehension.

**Symptom.** `tofile` in a task wrote swapped bytes.

**Cause.** NumPy's `__setstate__` converts to the native order. Only a contiguous plain array avoids it.

**Fix.** Such an array is pickled in the native order, and cast back on loading.

**Failed attempts.** None.

**Cost.** Two copies of such an array.

**Test.** `test_an_array_keeps_its_byte_order`.
