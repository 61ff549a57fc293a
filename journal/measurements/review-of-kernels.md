# Review of the removed passes

The changes are those of [passes over memory](passes-of-the-main-job.md). The reviewer did not write them.

## Faults

| Fault | How it was shown | Fix and cost |
| --- | --- | --- |
| The last bits of a contraction depended on timing. Its kernel chose strips if fusion had inlined the operand, and fusion depends on when a batch is sent | `np.tensordot(a * 2, m, ...)` with and without a pause between the two launches: 9 of 20 cases differed, in up to 39,604 of 63,511 elements. 49ff846a: none | The planner chooses, before fusion. CPU time of eight contractions of 140 MB is unchanged within noise. Strips for every operand would also fix it, but took up to 1.9 times as long on stored operands (43 ms against 23) |
| For known code with new arguments, only every 17th tile ran twice | A function that adds noise to all tiles but 0 and 17 returned from its line, and its first consumer raised `RecomputationError`. 49ff846a refuses it at its line, and stores the values instead if they fit or there is scratch | Each executor repeats one tile again. That is one call per executor and set of arguments, once in the executor's life |

Neither check finds every irreproducible function: of six functions that each vary on one of 25 tiles, four executors
that each repeat one tile caught one. Digests catch the others at a recomputation, so no wrong value is returned.
