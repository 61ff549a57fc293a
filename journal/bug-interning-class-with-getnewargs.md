# A class that interns its instances and has `__getnewargs__` fails in tasks (open)

**Found by:** test of the last fixes.

**Symptom:** Every task raises `AttributeError` for the class attribute that holds the instances. It is a regression of fcd87ee, and b7238fd was correct for a subclass of `str`.

**Cause:** `list_class_assignments` sets `__new__` first for such a class, so loading the instances calls it before the attribute exists.

**Fix:** None yet. The container would have to be assigned before its instances are loaded.

**Test:** `test_an_interning_class_with_getnewargs_loads_in_tasks` in `tests/known_issues/test_map_items.py`, as an expected failure.
