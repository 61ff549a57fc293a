# A refill gave up too early, ran without need, and delayed unrelated work

- **Found by:** black-box tests of recovery on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| One missing object made intact rows raise `DataLostError` | The first fault discarded the source for all blocks | A fault skips its block and, at each further one, twice as many. The use of a skipped block requests a refill that does not skip it |
| A cached rechunk caused `DataLostError` | A full node discarded the source | The cache is evicted, and the dispatch is repeated |
| 30 s of reads of changed, lost blocks raised `NodeLostError` | Each read requested an epoch, which counted as a failure | Only a block that a source covers requests one, and that epoch is no failure |
| A hung store delayed unrelated launches for 5 minutes | Every loss refilled all arrays before anything else ran | A refill that no use has requested ends once work has waited for 2 s. A requested one reads only the stores of the used arrays |
| A checkpoint of `restored + stored` could not refill it | The checkpoint has the values of no stored array | The checkpoint stores such an array, if that takes no more space than its stored operands. A larger one stays open |

- **Rejected:** Running the refill to its end with `runs_to_end`, under which the executor reports a failed tile as a result, so the node would keep its block. Skipping one block per fault, which takes one dispatch for each block of a pruned checkpoint.
  Refilling only on use, which would leave an idle cluster unrepaired, and cost every loss one more epoch.
- **Cost:** A program that is busy during a long refill loses 2 s and one epoch. An array that it does not use then stays lost, and needs its checkpoint, until its use or the next epoch.
- **Tests:** `tests/faults/test_refill_limits.py`, `tests/known_issues/test_refill_of_expressions.py`.
