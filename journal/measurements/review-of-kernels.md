# Review of the removed passes

The changes are those of [passes over memory](passes-of-the-main-job.md). The reviewer did not write them.

## Faults

| Fault | How it was shown | Fix and cost |
| --- | --- | --- |
| The last bits of a contraction depended on timing. Its kernel chose strips if fusion had inlined the operand, and fusion depends on when a batch is sent | `np.tensordot(a * 2, m, ...)` with and without a pause between the two launches: 9 of 20 cases differed, in up to 39,604 of 63,511 elements. 49ff846a: none | The planner chooses, before fusion. CPU time of eight contractions of 140 MB is unchanged within noise. Strips for every operand would also fix it, but took up to 1.9 times as long on stored operands (43 ms against 23) |
| For known code with new arguments, only every 17th tile ran twice | A function that adds noise to all tiles but 0 and 17 returned from its line, and its first consumer raised `RecomputationError`. 49ff846a refuses it at its line, and stores the values instead if they fit or there is scratch | Each executor repeats one tile again. That is one call per executor and set of arguments, once in the executor's life |
| Without the mask, the sign of a rolling sum of NaN and -NaN depended on the evaluated region, as [in formulas before](../bugs/nan-sign-depends-on-region.md). A function of an unstored rolling mean could then miss its digests | The kernel on four subregions: up to 11 elements with other bits. 49ff846a: none. Not shown on a cluster | Every NaN of the result is the positive one. A strip of 65,536 elements takes 213 µs with NaN, where it took 179, and 1,304 in 49ff846a |

Neither check finds every irreproducible function: of six functions that each vary on one of 25 tiles, four executors
that each repeat one tile caught one. Digests catch the others at a recomputation, so no wrong value is returned.

## What held

| Mechanism | Check |
| --- | --- |
| Rolling, `pad`, `np.where`, weighted means, merged reductions, contractions | 200 random cases of each (170 of merged reductions, 238 contractions) against NumPy and plain xarray, with NaN, infinities, empty and ragged axes, 7 dtypes, `errstate` for the first three, and writes to padded arrays, their views and their base. No value differed. A rolling extremum keeps a big-endian dtype, and two warnings have another text |
| Merged reductions | A node killed at four times in both modes, with most results dropped and the operand overwritten: right values, and equal bits before and after. Each member's warning appears once, at its line |
| Passed tiles | 24 random chains of 13 functions that keep, overwrite, reshape or return their tiles or views, at three capacities. 18 gave NumPy's values, and 6 raised `ValueError` for a write to a read-only tile |
| The kept heap | Four executors under a limit of 1 GiB, one run: the sum of their private memory peaks at 199 MiB above its start (49ff846a: 186), and returns to the start when idle |
| Planning caches, the confinement probe | Read only. The caches are keyed by the identity of expressions that they keep alive |

The test suites of Dask and xarray lost nothing. On Python 3.13 with xarray 2026.12, 6313048f passes 3,898 of 4,237 tests of Dask, 2,516 of 2,540 of
xarray, and 3,026 of 3,043 of xarray's NumPy tests on chunked copies. The earlier counts were 3,896 of 4,234 and the same two others.
