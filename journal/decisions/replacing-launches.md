# A launch that replaces its input needs no cut

## Problem

Without disks and with a memory of 8 times its data, the main job copied 5.07 times the data to backups. The capacity for one copy is 2.65 times the data.
The stencil reads the cache, so its result commits before the `IndexError` is raised. From the second filter on, that dead version, the input and the result
exceed the capacity. Only a cut frees the first, and it copies the input, which is dead one step later. Any loop of functions after a commit did that, if
its array takes between a third and a half of the capacity.

## Options

| Option | Verdict |
| --- | --- |
| Verify a launch that reads the cache by the digests of its results, so that it need not commit | Not built. It would save one more copy. But such a launch is promised to commit before anything later is seen, and a loss would then need the full replay |
| Keep the filters as descriptions, as bf7591fc did | No: a function's result is stored whenever it fits |
| Admit the launch only if a cut of the older state still fits beside its result | Not built. It never repeats work, but covers only arrays of up to 40% of the capacity, and its cut would nearly fill the nodes |
| Use the reserve for the input's backup, and hold the retirement until the input is dropped | Chosen |

The retired state can therefore always commit. The drop is a guess, made only at a line whose previous launch was reproducible, printed nothing, and was followed at once
by the drop of its input. If the program continues without the drop, or a node is full, the launch is undone and runs again after the cut, and that line does not guess again.
A cut that becomes due meanwhile also undoes it. So a wrong guess costs one run of the function, and no value depends on it.

The first version also stopped guessing after such a cut. One of five runs on a loaded machine then copied every step again. The cause was not traced, and such a cut is the likeliest.

## Gain

Copies to backups as a multiple of the data, for the array version on 1 GB and four hosts without disks. The shuffle adds 0.8.

| Memory | Before | After |
| --- | --- | --- |
| 8 | 5.07 | 2.07 |
| 7.5 | Not run | 2.07 |
| 5.3 | 1.08 | Not affected: the filters do not fit, and only the stencil's result is copied |
| 5.3, with disks | 1.06 | Not affected |

The second copy that remains is the stencil's. Built-in operations, and a client with scratch or a durable snapshot, still commit each step of such a loop.
`tests/simulation/test_replacing_launches.py` fails any cut whose state would not fit. Its program with faults passed 1,200 seeds.
