# An iterator's changes to an attribute or a file reached no call

**Found by.** Programs that compare `ro.map` with the list comprehension.

**Symptom.** All calls got the baseline of a parameter that only a template reads, or the last contents of a file that the iterator rewrites.

**Cause.** Only the attributes that the user's code names were compared, and no files.

**Fix.** All attributes of an instance are compared unless its variable is used only to access attributes. A file whose path is in an item, a variable or the code is
compared by its size and modification time, or by its digest if it is small and new. A difference raises `PicklingError`.

**Failed attempts.** The first version refused ordinary programs: it counted a closure over `self`, the `return self` of `__enter__` and the `self` of
any class as passing an object, and a `chmod` as a change.

**Cost.** Two `stat` calls for each path that a generator yields. An iterator that counts in an object which the calls pass on is refused, as is one that appends to a
file which they name. A path that the calls compute is not compared.

**Test.** `test_a_change_of_an_attribute_that_only_a_library_reads_raises`, `test_an_iterator_that_rewrites_a_file_of_the_calls_raises`.
