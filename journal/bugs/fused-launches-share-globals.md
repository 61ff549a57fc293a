# Fused launches shared the globals of the first

- **Found by:** test of notebook programs
- **Symptom:** In a loop of `x = map_blocks(f, x)` that reassigns a global of `f`, up to 30 launches silently used an older value
  (`deferred_loop_ignores_changed_global`). Release 0.3.0 was right.
- **Cause:** All pickles of a task share their modules, and the first one sets each global. A chain loads the pickles of many
  lines in one task.
- **Fix:** Each function of a chain is loaded with modules of its own. A function that runs again inside a consumer already had
  them.
- **Failed attempts:** None.
- **Cost:** One more task scope per distinct function of a chain.
- **Test:** `tests/unit/test_tile_chains.py`: `test_each_function_has_the_globals_of_its_own_launch`.
