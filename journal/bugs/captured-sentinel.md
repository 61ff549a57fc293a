# A function that used a sentinel of the program failed on the nodes

- **Found by:** third client test.
- **Symptom:** On Python 3.15, `AttributeError` for the sentinel's name (`captured_sentinel_raises`).
- **Cause:** A `sentinel` pickles as a global of its module. A task's copy of the script or of a user's module lacks it.
- **Fix:** The pickle finds that global, or else creates one copy per process. Items and results keep their identity too.
- **Failed attempts:** None.
- **Cost:** None. As with `pickle`, a sentinel that is not bound to its own name raises `PicklingError`.
- **Test:** `tests/integration/test_object_graph.py`: `test_a_sentinel_keeps_its_identity`, on Python 3.15.
