# A returned marker, `np.nan` or top-level function lost its identity

**Found by.** Programs that compare `ro.map` with the list comprehension.

**Symptom.** `value is MISSING` and `value is np.nan` were false for results, so a sum counted missing stations. A returned function with a default such
as `np.float32`, and a bound method, were refused.

**Cause.** A result's pickle had no references to the client's objects. Functions were compared only if their defaults were plain data.

**Fix.** A map numbers the markers that it sends, which are instances without any state, and a result names them by index. An index, unlike a
token, keeps the pickles of a retry equal. A result that holds a NaN is pickled again with persistent ids. Defaults are compared by digest, and a method is looked up by name.

**Failed attempts.** None.

**Cost.** A result with a Python NaN is pickled twice, the second time with a call for each object. A marker in an object array of `map_blocks` is still a copy.

**Test.** `test_returned_markers_keep_their_identity`, `test_a_returned_function_with_any_default_is_the_original`.
