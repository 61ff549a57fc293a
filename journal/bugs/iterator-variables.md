# The calls of `map` missed changes by the iterator of their items (partly open)

**Found by.** third test of the changes; earlier records.

**Symptom.** Calls saw the last state of a large `DataFrame`, of a default argument and of a global that a query names, and a copy
where a variable is another global (`map_iterator_variables_are_not_replayed`). An iterator that only read large datasets raised
(`map_iterator_that_reads_datasets_raises`). A constant table cost 4.5 ms per item (`map_iterator_pickles_captured_table_per_item`).
An iterator that kept its own state on `self` raised (`map_iterator_with_unused_state_raises`).

**Cause.** One slow pickle served both to detect a change and to copy the value. Large objects were compared only after the
iteration, and a library's object was exempt because reading it fills caches.

**Fix.** A digest without copies detects changes. It ignores the caches of NumPy, pandas, xarray, SciPy and scikit-learn, and any other change
to a large object is replayed if its item is known, and otherwise raises. Defaults, function attributes and globals that strings name are variables. An assigned object that has not
changed since travels as itself. `zip`, `enumerate` and `product` of containers are not observed. An attribute of an instance that cannot
be replayed becomes a placeholder, whose use fails the call even if that catches the error
(`map_call_catches_error_of_withheld_attribute`).

**Failed attempts.** Raising for each change of a large object refused iterators that fill a cache which is not listed
(`map_iterator_that_changes_nothing_raises`). Comparing large objects for every item takes time proportional to their size times the number of items, so it
ends after `MAX_CHECKED_BYTES`. A change that is undone between two later comparisons is missed.
Without that limit, 1,000 items beside a dictionary of 300,000 entries took 48 s instead of 1.6 s, which implies half an hour for 40,000 items.
Ignoring only the cache of xarray's lazy arrays missed a write in the step that loads a variable
(`map_misses_change_of_newly_loaded_variable`), and refused Zarr and `load()` (`map_iterator_that_reads_zarr_variables_raises`). A
loaded variable is now compared with a second read of its file.

**Cost.** Up to 1 GiB of hashing for a generator of items, and then one pass per doubling of their number. An iterator that fills
another library's cache in an object of over 64 MiB raises. A variable that the iterator loads is read twice.

**Test.** `tests/integration/test_map_iterators.py`. `test_a_late_change_of_a_large_array_that_is_undone_raises` and
`test_an_iterator_may_fill_a_cache_of_a_huge_object` are expected failures.
