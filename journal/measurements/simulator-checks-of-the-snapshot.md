# Three simulator seeds that the checker misjudged

A run of 1,600 seeds in each named scenario failed three seeds after the [durable snapshot](../decisions/durable-snapshot.md) was in place.

| Seeds | What happened | Change of the checker |
| --- | --- | --- |
| 1152 and 1516 of `returning_nodes` | Both holders of a block were down, so a commit stayed in memory, and `sync()` raised `DataLostError` to say so. Further crashes then lost the new values. `recover_arrays()` returned those of the snapshot, as the contract says | It had required every value to survive after a client's first durable sync. It now exempts newer values only from such an error until the next sync that returns. A value that a sync has confirmed, and any loss without that error, still fail |
| 52 of `changing_sources` | A writer skipped an array whose source had changed, which is its rule, made a further launch, and was interrupted | It had taken the fault that the writer handled for the cause of the interrupt. It now ignores that fault, as it does without an interrupt, unless it is the interrupt's `__cause__` |

No limit, timing, workload or seed changed. The three seeds are in `tests/simulation/test_regression_seeds.py`.
Seed 1516 no longer reaches a loss, since the protocol changed. With the exemption disabled, seed 1152 still fails, and a search found no second one.

## Review

Someone who did not write the change found that the checker was wrong, and that it is at least as strict as in release 0.4. In both seeds the recovered
values are one whole state of the model, newer than the last sync that returned, and the error came before the crashes. The writer's exemption was
narrowed to its own step and launches, as the review asked. It also no longer exempts a value that a background commit has made durable.
One point is open: `remove_restored_arrays` frees the values of a restored snapshot without comparing them with the model.
