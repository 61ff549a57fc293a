# Kinds and states of a node's tasks

## Problem

`BlockTask` was six kinds of task in nine mutable fields (`is_cancelled`, `is_killed`, `is_probe`, `is_piece`, `is_detached`, `parent`,
`grant`, `replay`, `claimant`). Nothing rejected a combination such as a detached probe, and the restricted replay and the passes were
about to add two more kinds.

## Options

| Option | Outcome |
| --- | --- |
| A class per kind with virtual methods for every step | Not built. The steps need the table, the queue and the cache, so each class would have held the scheduler |
| A class per kind that holds only data, and `match` in the scheduler | Chosen. mypy now refuses to name a block from anything but a `PrimaryTask`, which was a check at run time |
| A probe as two more states of its block's task | Not built: it doubles READY and RUNNING. As a child task it is cancelled like a subtask |

What belongs to one run on an executor moved to `Attempt`. Every transition clears the deadline, which six places did by hand.

The simulator passed 204 seeds over all scenarios on the first run after the change, so the table describes what the flags did.
Its cost per task was not measured apart from the other changes of 0.3.
