# Cached tables, weak dictionaries and deleted globals of packages were ignored

**Found by.** earlier records.

**Symptom.** Tasks used the state of a fresh import (`package_cache_and_weak_dictionary_are_ignored`).

**Cause.** The comparison skipped all three.

**Fix.** Cached dictionaries and lists of plain data are sent, and so is the deletion of a global whose name is computed. A
changed weak dictionary raises unless the package writes it. Other cached objects stay unsent: a copy would not be the object
that the package compares it with.

**Failed attempts.** See [unsent cache entries](unsent-cache-entries.md).

**Cost.** A scan of the package after each miss of a small cache in the client.

**Test.** `tests/integration/test_indirect_state.py`.
