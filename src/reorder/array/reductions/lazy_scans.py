"""Scans and fills whose result does not fit, along an axis that is too long for one task.

One pass over the values stores the carry at the end of each segment of the axis. The result is an expression,
of which a task computes any region by continuing from the carry before it.
See journal/decisions/lazy-results.md.
"""

from collections.abc import Sequence
from functools import partial
from itertools import pairwise
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.file_stages import StagePlan, launch_stage
from reorder.array.core.formulas import make_warning_site
from reorder.array.core.lazy_results import should_defer_result
from reorder.array.core.lowering import create_array, pack_kernel
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.redistribution import get_policy, store_file_chunks
from reorder.array.core.streaming import get_state_limit
from reorder.array.core.views import apply_view, make_slice_view
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.execution import RegionReader, TaskContext
from reorder.primitives.expressions import (
    Expression,
    Scan,
    ScanKernel,
    ScanRule,
    get_nbytes,
    get_read_grid,
    has_source,
)
from reorder.primitives.payload import pack_importable
from reorder.primitives.stage import AxisMap, Operand
from reorder.primitives.tiling import (
    count_tiles,
    get_max_chunk,
    get_tile_elements,
    slice_chunks,
    subdivide_tiles,
)
from reorder.protocol.grid import Chunks, Grid, get_bounds, group_chunks, make_regular_chunks, replace_range
from reorder.protocol.version import encode_dtype

MIN_SEGMENT_LENGTH = 32
"""The carries are at most this many times smaller than the result."""

CARRY_DIVISOR = 8
"""The carries of one scan take at most this fraction of the free storage."""


def defer_scan(
    operation: str,
    kernel: ScanKernel,
    array: Array,
    axis: int,
    dtype: np.dtype[Any],
    carry_dtypes: Sequence[np.dtype[Any]],
) -> Array | None:
    """Return the unevaluated result of kernel, which cannot fail, or None if a task takes whole lanes.

    The caller holds the session's lock.
    """
    session, expression = array.session, array.get_expression()
    policy, max_bytes = MaterializationPolicy(session), get_state_limit(session.cluster_shape)
    if not should_defer_result(policy, array.size * dtype.itemsize, [expression]):
        return None
    cells = get_read_grid(expression) if has_source(expression) else array.tiles
    lanes = _replace_axis(cells, axis, ((array.shape[axis], 1),))
    if get_tile_elements(lanes) * (array.itemsize + dtype.itemsize) <= max_bytes:
        return None
    carry_bytes = array.size // array.shape[axis] * sum(item.itemsize for item in carry_dtypes)
    max_count = max(1, session.get_free_bytes() // CARRY_DIVISOR // carry_bytes)
    segment_length = max(MIN_SEGMENT_LENGTH, -(-array.shape[axis] // max_count))
    cell_count = count_tiles((cells[axis],))
    group_size = -(-segment_length * cell_count // array.shape[axis])
    segments = group_chunks(cells[axis], make_regular_chunks(cell_count, group_size))
    rule = ScanRule(pack_importable(kernel), axis, cells, segments, max_bytes)
    carries = _store_carries(operation, rule, array, carry_dtypes)
    with session.begin_launch(operation) as launch:
        operands = (expression, *[carry.get_expression() for carry in carries])
        rule = replace(rule, site=make_warning_site(launch.origin))
        return create_array(launch, Scan(array.shape, encode_dtype(dtype), operands, rule), array.tiles)


def _replace_axis(tiles: Grid, axis: int, chunks: Chunks) -> Grid:
    return (*tiles[:axis], chunks, *tiles[axis + 1 :])


def _store_carries(
    operation: str, rule: ScanRule, array: Array, dtypes: Sequence[np.dtype[Any]]
) -> list[Array]:
    """Return the parts of the carries after all segments but the last.

    A lane is scanned in order. If the chunks give too few lanes for the executors, each launch covers as many
    segments as can be buffered, so that all executors decode them and each chunk is decoded once.
    """
    session, axis, bounds = array.session, rule.axis, get_bounds(rule.segments)[:-1]
    lanes, executor_count = _replace_axis(rule.cells, axis, ((1, 1),)), session.cluster_shape.executor_count
    step = len(bounds)
    if count_tiles(lanes) < executor_count:
        lanes = subdivide_tiles(lanes, -(-executor_count // count_tiles(lanes)))
        segment_bytes = get_nbytes(array.get_expression()) // array.shape[axis] * get_max_chunk(rule.segments)
        step = max(1, session.get_buffer_bytes() // 2 // segment_bytes)
    slabs: list[list[Array]] = []
    for first in range(0, len(bounds) - 1, step):
        slab_bounds = bounds[first : first + step + 1]
        previous = (
            [_slice_expression(item, axis, item.shape[axis] - 1, 1) for item in slabs[-1]] if slabs else []
        )
        values = _slice_expression(array, axis, slab_bounds[0], slab_bounds[-1] - slab_bounds[0])
        slab_cells = slice_chunks(rule.cells[axis], slab_bounds[0], 1, values.shape[axis])
        slab_rule = replace(rule, cells=_replace_axis(rule.cells, axis, slab_cells))
        slabs.append(
            launch_stage(
                partial(session.begin_launch, operation),
                partial(_plan_carry_stage, axis, lanes, [values, *previous], len(slab_bounds) - 1, dtypes),
                pack_kernel(_compute_carries, slab_rule, tuple(slab_bounds)),
                takes_context=True,
                lazy_operands=True,
            )
        )
    if len(slabs) == 1:
        return slabs[0]
    return [np.concatenate(parts, axis) for parts in zip(*slabs, strict=True)]  # type: ignore[misc]


def _slice_expression(array: Array, axis: int, start: int, count: int) -> Expression:
    return apply_view(array.get_expression(), make_slice_view(array.shape, axis, start, count))


def _plan_carry_stage(
    axis: int,
    lanes: Grid,
    expressions: Sequence[Expression],
    carry_count: int,
    dtypes: Sequence[np.dtype[Any]],
    launch: Launch,
) -> StagePlan:
    axes = tuple([None if index == axis else AxisMap(index) for index in range(len(lanes))])
    shape = (*expressions[0].shape[:axis], carry_count, *expressions[0].shape[axis + 1 :])
    values, policy = expressions[0], get_policy(launch)
    if policy.is_amplified(
        values, _replace_axis(lanes, axis, ((values.shape[axis], 1),))
    ) and policy.can_buffer(values):
        values = store_file_chunks(launch, values, lanes)
    return (
        lanes,
        [Operand(expression, axes) for expression in (values, *expressions[1:])],
        [OutputSpec(shape, dtype, axes) for dtype in dtypes],
        [_replace_axis(lanes, axis, ((carry_count, 1),))] * len(dtypes),
    )


@np.errstate(all="ignore")  # The tasks that evaluate the result report its warnings.
def _compute_carries(
    rule: ScanRule, bounds: Sequence[int], context: TaskContext, values: RegionReader, *previous: RegionReader
) -> None:
    """Scan values, which span bounds, and write the carry at each bound after the first."""
    axis, kernel, itemsize = rule.axis, rule.kernel.load(), context.outputs[0].itemsize
    carry: tuple[NDArray[Any], ...] = tuple([reader.read(reader.region) for reader in previous])
    for index, (start, stop) in enumerate(pairwise(bounds)):
        segment = replace_range(values.region, axis, start - bounds[0], stop - bounds[0])
        for step in rule.iterate_steps(segment, itemsize):
            carry = kernel(values.evaluate_piece(step), bounds[0] + step[axis][0], carry)[1]
        for output, part in zip(context.outputs, carry, strict=True):
            output[(*[slice(None)] * axis, slice(index, index + 1))] = part
