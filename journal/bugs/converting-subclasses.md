# Instances of converting subclasses were converted twice

**Found by.** client test.

**Symptom.** A named tuple whose `__new__` converts units had other values in tasks (`captured_instance_is_converted_twice`).

**Cause.** The default reduction passes the contents to the subclass's `__new__` or `__setitem__`.

**Fix.** Unless the class defines its own reduction, the inherited methods rebuild the instance.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/integration/test_object_graph.py`.
