# A captured set had another order in tasks

**Found by.** client test.

**Symptom.** An axis labelled with `list(names)` had the values of other names (`captured_set_has_another_order_in_tasks`).

**Cause.** The set was rebuilt under the nodes' hash seed.

**Fix.** A set of the user's code arrives as a subclass that iterates in the client's order.

**Failed attempts.** None.

**Cost.** `type(names) is set` is false in a task.

**Test.** `tests/integration/test_object_graph.py`.
