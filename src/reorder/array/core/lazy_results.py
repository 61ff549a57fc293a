"""Keeps the result of a kernel as an expression, which each consumer evaluates for the regions it reads."""

from collections.abc import Sequence
from math import prod
from typing import cast

import numpy as np
from msgspec.structs import replace

from reorder.array.core.formulas import make_warning_site
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.redistribution import get_policy
from reorder.array.core.streaming import get_state_limit
from reorder.driver.call_site import raises_on_floating_point
from reorder.driver.frontend.batch import count_bytes_per_copy
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Launch, OutputSpec, Value
from reorder.primitives.expressions import (
    Blockwise,
    Expression,
    KernelCall,
    KernelOutput,
    WarningSite,
    get_nbytes,
    get_read_grid,
    has_rechunk,
    has_source,
)
from reorder.primitives.payload import Payload
from reorder.primitives.planning import ClusterShape
from reorder.primitives.stage import AxisMap, Operand, count_peak_bytes
from reorder.primitives.tiling import get_max_chunk, get_tile_elements, split_chunks
from reorder.protocol.grid import (
    Chunks,
    Grid,
    encode_chunks,
    get_bounds,
    get_chunk_counts,
    get_grid_shape,
    group_chunks,
    make_regular_chunks,
)
from reorder.protocol.version import encode_dtype

MIN_CELL_HALOS = 4
"""A cell is this many times as long as its halo, if it then fits in a task."""

MAX_CHUNK_EXCESS = 4
"""A cell may exceed the limit of a task by this factor in order to hold one whole file chunk."""


def make_unit_tiles(shape: Sequence[int]) -> Grid:
    """Return the tiles of a kernel that accepts any region."""
    return tuple([((1, length),) for length in shape])


def count_output_bytes(outputs: Sequence[OutputSpec]) -> int:
    return sum([prod(output.shape) * output.dtype.itemsize for output in outputs])


def should_defer_result(
    policy: MaterializationPolicy, nbytes: int, operands: Sequence[Expression] = ()
) -> bool:
    """Return whether the result of an operation that is safe for all values stays an expression."""
    return not policy.should_store_result(nbytes, operands) and not raises_on_floating_point()


def defer_kernel(
    launch: Launch,
    kernel: Payload,
    tiles: Grid,
    operands: Sequence[Operand],
    outputs: Sequence[OutputSpec],
    *,
    takes_context: bool = False,
    is_checked: bool = False,
) -> list[Blockwise] | None:
    """Return the outputs of a built-in kernel as expressions, or None if launch has to store them.

    is_checked says that other stages of a fallible launch raise whatever kernel could.
    """
    policy, expressions = get_policy(launch), [operand.expression for operand in operands]
    if (launch.fallible and not is_checked) or not should_defer_result(
        policy, count_output_bytes(outputs), expressions
    ):
        return None
    cluster, site = launch.session.cluster_shape, make_warning_site(launch.origin)
    results = make_blockwise(
        cluster, kernel, tiles, operands, outputs, takes_context=takes_context, site=site
    )
    call = results[0].call
    tile_bytes = call.count_box_bytes(results[0].operands, ((0, 1),) * len(tiles))
    return None if tile_bytes > cluster.executor_bytes // 2 or policy.is_oversized(results[0]) else results


def add_or_defer_stage(
    launch: Launch,
    kernel: Payload,
    tiles: Grid,
    operands: Sequence[Operand],
    outputs: Sequence[OutputSpec],
    *,
    takes_context: bool = True,
    per_tile: bool = False,
) -> Sequence[Expression]:
    """Return the outputs of a built-in kernel, which are stored if they fit."""
    if deferred := defer_kernel(launch, kernel, tiles, operands, outputs, takes_context=takes_context):
        return [_call_per_tile(node) for node in deferred] if per_tile else deferred
    loop = launch.plan_loop(tiles, operands, per_tile)
    return launch.add_stage(loop, kernel, operands, outputs, takes_context=takes_context, per_tile=per_tile)


def can_admit_stages(launch: Launch, results: Sequence[Expression]) -> bool:
    """Return whether the stages of launch fit, if results are all that it keeps of them."""
    session = cast(Session, launch.session)
    if count_peak_bytes(launch.stages) <= session.get_free_bytes():
        return True
    values = [Value(result, (), launch.origin) for result in results]
    nbytes = count_bytes_per_copy(launch.stages, values, session.channel.limits.replica_count)
    return get_policy(launch).can_store(nbytes)


def discard_unfit_stages(launch: Launch, first_index: int, results: Sequence[Expression]) -> bool:
    """If launch would be refused, remove its stages from first_index on, and return True."""
    if can_admit_stages(launch, results) or raises_on_floating_point():
        return False
    del launch.stages[first_index:]
    launch.reported_operands = {
        index: operands for index, operands in launch.reported_operands.items() if index < first_index
    }
    return True


def make_tile_calls(
    launch: Launch,
    kernel: Payload,
    tiles: Grid,
    operands: Sequence[Operand],
    outputs: Sequence[OutputSpec],
    *,
    takes_context: bool = True,
) -> list[Blockwise]:
    """Return the outputs of a built-in kernel that is called once per tile, as expressions."""
    cluster, site = launch.session.cluster_shape, make_warning_site(launch.origin)
    results = make_blockwise(
        cluster, kernel, tiles, operands, outputs, takes_context=takes_context, site=site
    )
    return list(map(_call_per_tile, results))


def _call_per_tile(node: Blockwise) -> Blockwise:
    cells = make_unit_tiles(get_chunk_counts(node.call.tiles))
    return replace(node, call=replace(node.call, cells=cells, max_bytes=0))


def make_blockwise(
    cluster: ClusterShape,
    kernel: Payload,
    tiles: Grid,
    operands: Sequence[Operand],
    outputs: Sequence[OutputSpec],
    *,
    takes_context: bool = False,
    site: WarningSite | None = None,
) -> list[Blockwise]:
    """Return one expression per output of the stage with these arguments. No axis of tiles is empty."""
    call = KernelCall(
        kernel,
        tiles,
        make_unit_tiles(get_chunk_counts(tiles)),
        get_state_limit(cluster),
        tuple([operand.axes for operand in operands]),
        tuple([KernelOutput(shape, encode_dtype(dtype), axes) for shape, dtype, axes in outputs]),
        takes_context,
        site,
    )
    _plan_cells(call, operands)
    expressions = tuple([operand.expression for operand in operands])
    return [
        Blockwise(output.shape, output.dtype_code, expressions, call, index)
        for index, output in enumerate(call.outputs)
    ]


def _plan_cells(call: KernelCall, operands: Sequence[Operand]) -> None:
    """Set call.cells to the chunks of the largest file, lengthened for halos and split to fit in a task."""
    files = [operand for operand in operands if has_source(operand.expression)]
    if not files:
        return
    expression, axes = (
        (main := max(files, key=lambda item: get_nbytes(item.expression))).expression,
        main.axes,
    )
    grid, cells, halos = get_read_grid(expression), list(call.cells), dict[int, int]()
    for axis, chunks in zip(axes, grid, strict=True):
        if axis is not None:
            cells[axis.loop_axis] = _align_cells(axis.chunks or call.tiles[axis.loop_axis], chunks, axis)
            if halo := axis.before + axis.after:
                tile_count = get_grid_shape(call.cells)[axis.loop_axis]
                halos[axis.loop_axis] = -(-halo * tile_count // get_bounds(chunks)[-1])

    def count_cell_bytes() -> int:
        lengths = [get_max_chunk(chunks) for chunks in cells]
        starts = [(count - length) // 2 for count, length in zip(tile_counts, lengths, strict=True)]
        box = tuple([(start, start + length) for start, length in zip(starts, lengths, strict=True)])
        return call.count_box_bytes([operand.expression for operand in operands], box)

    tile_counts = get_chunk_counts(call.tiles)
    for index, halo in halos.items():
        if get_max_chunk(cells[index]) == 1 and has_rechunk(expression):
            continue  # A halo of cached tiles decodes nothing, and longer cells would leave executors idle.
        while (
            get_max_chunk(cells[index]) < min(MIN_CELL_HALOS * halo, tile_counts[index])
            and 2 * count_cell_bytes() <= call.max_bytes
        ):
            cells[index] = group_chunks(
                cells[index], make_regular_chunks(len(get_bounds(cells[index])) - 1, 2)
            )
    chunk_bytes = get_tile_elements(grid) * expression.dtype.itemsize
    max_bytes = max(call.max_bytes, MAX_CHUNK_EXCESS * min(chunk_bytes, call.max_bytes))
    # Shortening a cell along an axis with a halo saves little, so those axes come last.
    for index in sorted(range(len(cells)), key=halos.__contains__):
        while (nbytes := count_cell_bytes()) > max_bytes and (length := get_max_chunk(cells[index])) > 1:
            cells[index] = split_chunks(cells[index], max(1, min(length - 1, length * max_bytes // nbytes)))
    call.cells = tuple(cells)


def _align_cells(tiles: Chunks, chunks: Chunks, axis: AxisMap) -> Chunks:
    """Group tiles so that each group, with the halo after it, ends at about the end of one of chunks."""
    if len(tiles) == 1 and tiles[0][0] == 1 and not axis.after:
        return chunks
    tile_bounds = np.asarray(get_bounds(tiles))
    cuts = tile_bounds.searchsorted(np.asarray(get_bounds(chunks))[1:-1] - axis.after)
    return encode_chunks(np.diff(np.union1d(cuts, [0, len(tile_bounds) - 1])).tolist())
