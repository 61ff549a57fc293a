# A class that interns its instances and has `__getnewargs__` failed in tasks

**Found by.** test of the last fixes.

**Symptom.** Every task raised `AttributeError` for the attribute that holds the instances
(`interning_class_with_getnewargs_fails`).

**Cause.** Loading the registry called `__new__`, which reads the registry.

**Fix.** Until its class is complete, an instance is allocated by the `__new__` of its built-in base. A class with its own
`__getstate__` or `__reduce__` keeps its reduction.

**Failed attempts.** Setting `__new__` last broke named tuples, whose arguments only their own `__new__` accepts.

**Cost.** None.

**Test.** `test_an_interning_class_with_getnewargs_loads_in_tasks`.
