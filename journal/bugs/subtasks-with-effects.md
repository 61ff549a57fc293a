# A join repeated finished tiles of a function with effects and a slow setup

- **Found by:** `test_returning_node_repeats_no_finished_tile`, in 2 of 16 runs on a loaded host.
- **Symptom:** A tile that had finished ran again, with its effects, after its shard had moved.
- **Cause:** The import of the function's module counted as the setup time of each subtask, so a subtask got several tiles. A
  subtask that is killed loses its finished tiles.
- **Fix:** The subtasks of a launch with `side_effects=True` are sized without setup time: 0.1 s or one tile.
- **Failed attempts:** The test's function was first made self-contained, which only avoided the case. That change was undone.
  An executor then kept the loaded function for all subtasks of a launch with effects. That made 2 slow calls instead of 12, but a sum was 14 instead
  of 24: the initializer's change to `os.environ` is undone after each task, and its kept cache entry prevented another call. It was undone too.
- **Cost:** Such a function loads a large payload once per subtask, and fills its own caches again. With a setup of 1.5 s, 40 tiles
  take 30 s instead of 1.7 s (`effects_repeat_slow_setup_per_tile`). A cache in a module with `__reorder_installed__ = True` avoids that.
- **Test:** The same test, whose case `slow-setup` fails every time without the fix.
  `test_a_function_with_effects_keeps_its_cache_between_tiles` shows the cost, as an expected failure.
