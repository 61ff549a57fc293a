# A captured set had another type in tasks (partly open)

**Found by.** test of the function fixes.

**Symptom.** `type(names) is set` was false for a set of strings or objects (`captured_set_has_another_type`).

**Cause.** A subclass kept the client's order, which depends on its hash seed and its addresses.

**Fix.** `fill_in_order` builds a built-in set with that order. It blocks hash slots with temporary integers. The subclass
of the other sets has the name and the `__class__` of the built-in type, and compares and hashes equal to it.

**Failed attempts.** The same for large sets: the table grows with the square of the length, to gigabytes for a few thousand
elements. A `frozenset` cannot drop the integers. Both remain subclasses, since a wrong order mislabels results in plain use.
No complete fix exists. The operator `is` cannot be overridden, and a built-in set iterates by slot. Each of its n elements must find
its own n-th of the table before an empty slot, which needs a table of about n² slots.

**Cost.** Each task rebuilds the table, which takes about 10 ms for 64 strings.

**Test.** `test_a_captured_set_has_the_exact_type_and_the_clients_order`; `test_a_large_captured_set_has_the_exact_type`,
`test_a_captured_frozenset_has_the_exact_type` and `test_each_of_many_captured_sets_has_the_exact_type` are expected failures.

**Later.** A loop that compares the previous value's type, and a helper that holds the `is`, were missed, because the search followed the order of one
function's bytecode. A call of `type` anywhere in the user's code now counts with an `is` anywhere in it, which refuses more unrelated tests.
A comparison inside a library stays open. Test: `test_an_indirect_test_for_the_exact_type_of_a_large_set_raises`.
