# `rerun_task()` read cached blocks that its launch had freed

- **Found by:** user programs on clusters that are smaller than their data.
- **Symptom:** After a function of a cached rechunk had failed, `fault.rerun_task()` raised `DiscardedArrayError`.
- **Cause:** The task's operands came from the plan with the cache, and were mapped back by the identity of their nodes. Later steps of that plan rebuild the nodes.
- **Fix:** Each stage of that plan reports the operands that it had before the cache was substituted, and `rerun_task()` uses those, as it does with scratch.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/integration/test_rerun_of_cached_inputs.py`.
