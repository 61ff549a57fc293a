# From precise interrupts to precise exceptions

## Problem

Tasks must run ahead and out of order, yet after a failure the program must look paused just before the failing
launch. Smith and Pleszkun ("Implementing Precise Interrupts in Pipelined Processors", 1988) give the same three
conditions for instructions: all older ones have taken effect, no younger one has, and the interrupted one is either
complete or not begun. We read their definition and BOOM's description of its reorder buffer before designing.

## Mapping

| Processor | Here | Why |
| --- | --- | --- |
| Instruction | Launch | It is what the user wrote. A failed launch also hides what its successful tasks wrote |
| Architectural register | `Register`, the storage behind an array and its views | Aliasing is then a matter of sharing the register |
| Physical register | `Version` | Immutable, so nothing has to be undone |
| Speculative and committed map tables | Three tables: speculative, retired, committed | A task error returns to the retired table, a node loss to the committed one |
| Bypass | A task pulls a block as soon as it exists | Otherwise each launch would wait for its predecessor's slowest task |
| Only the oldest exception's details are kept (BOOM) | Each node forwards only its least fault | 10,000 failures cost as much as one |
| Store buffer | Captured output, staged files, confined executors | See `runahead.md` and the entries on confinement |
| Macro-op fusion | Safe launches of one line share a stage | See `blocks-and-fusion.md` |

## Options rejected

- **In-order completion** (wait after every launch). Precise, and it remains the fallback, but the cluster idles
  during each launch's tail. `docs/internals/runahead.md` has the cost.
- **History buffer** (write in place, log old values). Undo work grows with the window, can itself be interrupted
  by a crash, and a reader on another node could see a value that is later undone.
- **Walking the buffer backwards to restore the rename table.** The first sketch kept an undo record per launch in
  the front end. Those records kept overwritten versions alive until commit, so a cut would have copied dead data.
  Restoring from a second table costs one pass over the live arrays per error and nothing per launch.
- **Checkpointing the Python process** so that it can re-enter a `try`. It needs kernel support for undoing output.
  Instead the real driver never passes a launch that can fail, and a throwaway fork does the running ahead.
- **Fully lazy safe operations**, evaluated at first use. It would fuse more, but a warning could then appear
  after a later error or never, and running out of memory would be reported at the wrong line.

## Names that are never reused, in place of a generation counter

The plan had a generation counter that each squash increments, with every message carrying it. Working through the
races showed that it is unnecessary if sequence numbers and version ids are assigned at dispatch and never reused:
a report about a squashed sequence number matches no open command, and a pull for a squashed version matches no
block. A replay assigns new ids too, which is why a stale copy of a non-deterministic function's output can never
be taken for the committed one. Only the epoch remains as a fence.
