# A `qmc` engine in an item of `ro.map` repeated its points

**Found by.** A program that compares two calls of `ro.map` with list comprehensions.

**Symptom.** The second map gave the first one's points, and items that shared an engine all got the same points.

**Cause.** An engine's position is in its attributes, and only the states of random generators were returned or counted as shared.

**Fix.** An engine counts as a generator of its item. One that items share is captured, and so refused.

**Failed attempts.** Returning the whole `__dict__` failed for `LatinHypercube`, whose bound method refers to the engine. Omitting only the
callables replaced `rng` by a copy, while the `partial` of `optimization=` kept the old one, which gave other samples. Only plain data is returned now.

**Cost.** None.

**Test.** `test_a_quasi_random_engine_of_one_item_continues`, `test_a_quasi_random_engine_that_items_share_is_rejected`.
