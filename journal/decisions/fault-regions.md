# Which region a fault names, and which arrays it keeps

## The region

`fault.tile_slices` was the region of the stage's first operand. xarray moves core dimensions to the end, and a write
through a view runs over the tiles of the base, so the user's repair overwrote good data.

| Option | Verdict |
| --- | --- |
| Each lowering records how it moved the axes | Needs a change in every route, and a patch of xarray's private `apply_variable_ufunc`. A route that forgets gives a wrong region silently |
| Find by bisection the smallest box of the argument that covers the task's reads | Bounding boxes make it wrong by one for a strided view, and too small for an unsorted selection |
| Match subexpressions of the operand against transpositions of the argument | Chosen |

A fallible launch reads the arguments of the user's call from the stack and keeps their expressions. A fault walks down
from the operand, and takes the first region of an argument that reads the same parts of the same leaves. Dimension names
come with the argument, so `indexers` works for any xarray call without a patch. Without a match, `tile_slices` is `None`.

Two mistakes on the way:

- Every region of a constant reads the same scalar, so the outermost node matched, which has the base's coordinates. A
  constant now matches its innermost occurrence.
- Capturing at each launch was quadratic for a `Dataset`: 3.9 s of 4.1 s with 240 variables. The capture is now stored
  in the `f_locals` of the call's frame, which lives exactly as long as the call.

Arithmetic that can fail was evaluated inside the stage that reads a file by its chunks, so its fault named a chunk. The
first fix stored the operands first, which needed room for three copies. `store_tiles` now keeps the function in the loop
over tiles, and the planner of passes buffers its operands at any capacity, also under the view of an `out=` argument.

## Views after recovery

A commit records registers, and a view is not one, so a program that held only `x[::-1]` recovered `x`. Recording every
view would add a write to each indexing. Only roots are recorded: views whose ancestors have all died. A loop over
`x[i]` changes no root, and costs one weak reference per view.

## Pins across two faults

A fault pins the arrays that its rollback restored, and the next fault releases them. The simulator showed a loss in
about 1% of seeds: an array taken from `fault.arrays` and rebound again was alive only through the first pin, so the second
rollback saw no need to restore it. Pinning every live array would stop `del` from freeing memory after an error, and
inheriting all pins would accumulate them in a retry loop. The arrays that a fault hands out are tracked instead, and a pin
is inherited if its array died at or after the failing launch.

## Grouped reductions of files

A grouped reduction planned one tile per block, so a corrupt chunk was reported as the whole block, and `find_failures` found
one file per block. Its loop now has the tiles of its input, and the first tile of a block owns the block's output. When a
failed block runs again tile by tile, the kernel reduces into scratch rows. A plain reduction of a file keeps its tiles too,
unless its last step can raise: `nanargmax` of one tile could fail where that of the lane does not.
