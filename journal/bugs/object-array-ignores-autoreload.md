# The instances in an object array miss an edit that `%autoreload` applies

- **Found by:** the test of the function fixes (`object_array_ignores_autoreload`). Release 0.3.0 has it too.
- **Symptom:** After a full reload of their module, the instances silently run an earlier version of an edited method.
- **Cause:** `%autoreload` replaces the class and assigns it to the live instances. An object array held only a pickle, which
  named the earlier class.
- **Fix:** In the client, the payload of an object array with user code keeps the instances that it loads at its creation.
- **Failed attempts:** Loading the pickle when the array is created passed the finder's script, because the cache of
  `Payload.load` kept the instances alive. With nine more large object arrays they were evicted and the value was wrong again.
- **Cost:** The memory of those instances.
- **Test:** `test_autoreload_updates_the_instances_in_an_object_array` in `tests/integration/test_function_globals.py`.
