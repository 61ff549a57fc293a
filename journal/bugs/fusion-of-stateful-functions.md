# Fusion changed the values of functions with state

**Found by.** client test; earlier records.

**Symptom.** A loop whose function imported the user's settings module used the values of later iterations
(`fused_loop_uses_module_values_of_later_iterations`). A captured value that one launch changed and another restored reached
those between them (`fused_chain_leaks_restored_state`). A call that had returned failed at a later line
(`returned_fused_launch_fails_later`).

**Cause.** A function was fused unless a detector fired. A chain loads all its functions first, restores nothing between
them, and can run again after its calls have returned.

**Fix.** Only provably stateless functions are fused. The detectors for settings, classes and state in chains are deleted.
This also excludes a setting under a computed name.

**Failed attempts.** None.

**Cost.** A tight loop of any other function loses fusion, a 13-fold gain in `sustained_throughput`.

**Test.** `tests/integration/test_fused_settings.py`. The tests of `test_fused_launches.py` now pause the dispatch of
deferred launches, so that a chain always forms.
