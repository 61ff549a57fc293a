# A captured set had another order in tasks

**Found by.** client test.

**Symptom.** An axis labelled with `list(names)` had the values of other names (`captured_set_has_another_order_in_tasks`).

**Cause.** The set was rebuilt under the nodes' hash seed.

**Fix.** A set of the user's code iterates in the client's order.

**Failed attempts.** None.

**Cost.** A large or frozen set is a subclass: see [its type](type-of-captured-sets.md).

**Test.** `tests/integration/test_object_graph.py`.
