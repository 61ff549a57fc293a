"""Cumulative sums and products, and ufunc.accumulate.

A lane that fits in a block is accumulated by one task, in NumPy's order, so the result has NumPy's rounding.
"""

from bisect import bisect_right
from functools import partial
from math import prod
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.lib.array_utils import normalize_axis_index
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.core_axes import check_task_size, is_long_axis
from reorder.array.core.creation import asarray, full
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import create_array, pack_kernel
from reorder.array.core.safety import are_numeric, is_safe_ufunc
from reorder.array.elementwise.functions import store_output
from reorder.array.reductions.functions import resolve_accumulator
from reorder.array.reductions.lazy_scans import defer_scan
from reorder.array.reductions.reducers import find_valid, zero_invalid
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import Expression, Stored
from reorder.primitives.payload import Payload
from reorder.primitives.planning import make_per_block_chunks
from reorder.primitives.stage import AxisMap, Operand, make_identity_axes
from reorder.primitives.tiling import get_tile_elements
from reorder.protocol.grid import Grid, get_bounds, get_chunk_counts, make_regular_chunks

MIN_VECTOR_ELEMENTS = 256
"""From this row length, one ufunc call per row is faster than accumulate, which is not vectorized."""

_ASSOCIATIVE_UFUNCS = frozenset(
    getattr(np, name)
    for name in ("add", "multiply", "maximum", "minimum", "fmax", "fmin", "logical_and", "logical_or")
)
MAX_UNSCANNED_TOTALS = 32
"""Up to this many blocks along an axis, each reads the totals of all. More totals are scanned first."""


def _accumulate_block(
    ufunc: np.ufunc, axis: int, skips_nan: bool, context: TaskContext, block: NDArray[Any]
) -> None:
    """Fill the first output with the running results, and the second, if any, with the last of them."""
    result, *totals = context.outputs
    accumulate_values(ufunc, axis, _replace_nan(ufunc, block) if skips_nan else block, result)
    for total in totals:
        total[...] = result.take([-1], axis)


def _replace_nan(ufunc: np.ufunc, block: NDArray[Any]) -> NDArray[Any]:
    valid = find_valid(block, True, skips_nan=True)
    return zero_invalid(block, valid) if ufunc is np.add else np.where(valid, block, block.dtype.type(1))


def accumulate_values(ufunc: np.ufunc, axis: int, block: NDArray[Any], result: NDArray[Any]) -> None:
    """Write the running results of block, in NumPy's order, to result, which may be block."""
    # The vectorized product of complex numbers rounds differently, depending on the length of a row.
    is_exact = block.dtype == result.dtype and (ufunc is not np.multiply or block.dtype.kind != "c")
    if result.size and prod(block.shape[axis + 1 :]) >= MIN_VECTOR_ELEMENTS and is_exact:
        rows, results = np.moveaxis(block, axis, 0), np.moveaxis(result, axis, 0)
        results[0] = rows[0]
        for previous, row, target in zip(results, rows[1:], results[1:], strict=False):
            ufunc(previous, row, out=target)
    else:
        ufunc.accumulate(block, axis, result.dtype.type, result)


def _continue_accumulation(
    ufunc: np.ufunc,
    axis: int,
    skips_nan: bool,
    dtype: np.dtype[Any],
    block: NDArray[Any],
    start: int,
    carry: tuple[NDArray[Any], ...],
) -> tuple[NDArray[Any], tuple[NDArray[Any], ...]]:
    """A ScanKernel whose carry is the last result."""
    block = _replace_nan(ufunc, block) if skips_nan else block
    result = np.concatenate([*carry, block], axis, dtype=dtype, casting="unsafe")
    accumulate_values(ufunc, axis, result, result)
    return result[(*[slice(None)] * axis, slice(len(carry), None))], (result.take([-1], axis),)


def _apply_carry(
    ufunc: np.ufunc,
    axis: int,
    is_scanned: bool,
    context: TaskContext,
    block: NDArray[Any],
    totals: NDArray[Any],
) -> None:
    index = bisect_right(get_bounds(context.stage.loop.blocks[axis]), context.tile_index[axis]) - 1
    if index and is_scanned:
        carry = totals.take([index - 1 - context.get_operand_region(1)[axis][0]], axis)
        ufunc(carry, block, out=context.outputs[0])
    elif index:
        carry = ufunc.accumulate(totals.take(range(index), axis), axis, totals.dtype.type).take([-1], axis)
        ufunc(carry, block, out=context.outputs[0])
    else:
        context.outputs[0][...] = block


@implements("ufunc.accumulate")
def accumulate(ufunc: np.ufunc, array: Any, axis: int = 0, dtype: Any = None, out: Any = None) -> Array:
    array = asarray(array)
    dtype = _choose_dtype(ufunc, array, dtype, out[0] if type(out) is tuple else out)
    return store_output(_scan_axis(ufunc, array, axis, dtype, skips_nan=False), out, "unsafe")


def _choose_dtype(ufunc: np.ufunc, array: Array, dtype: Any, out: Any) -> Any:
    """Return the dtype= argument, or the one that out implies."""
    if dtype is not None or out is None or not are_numeric([array.dtype, out.dtype]):
        return dtype
    return resolve_accumulator(ufunc, array.dtype, out.dtype)


def _scan_axis(ufunc: np.ufunc, array: Array, axis: int, requested_dtype: Any, skips_nan: bool) -> Array:
    axis, operation = normalize_axis_index(axis, array.ndim), f"{ufunc.__name__}.accumulate"
    dtype = ufunc.accumulate(np.empty(0, array.dtype), dtype=requested_dtype).dtype
    fallible = not is_safe_ufunc(ufunc, (array.dtype, dtype, dtype))
    skips_nan = skips_nan and array.dtype.kind in "fc"
    continuation = partial(_continue_accumulation, ufunc, axis, skips_nan, dtype)
    if (
        not fallible
        and (deferred := defer_scan(operation, continuation, array, axis, dtype, [dtype])) is not None
    ):
        return deferred
    kernel = pack_kernel(_accumulate_block, ufunc, axis, skips_nan)
    # A product or a float16 sum of a later block alone can overflow where the running result does not.
    can_overflow = dtype == np.float16 or (ufunc is np.multiply and dtype.kind not in "biu")
    is_splittable = ufunc in _ASSOCIATIVE_UFUNCS and not can_overflow
    if not (array.size and is_splittable and is_long_axis(array, array.shape[axis])):
        check_task_size(array.session, operation, array.shape[axis] * max(array.itemsize, dtype.itemsize))
        labels = range(array.ndim)
        return apply_blockwise(
            operation,
            kernel,
            [(array, labels)],
            [(labels, dtype)],
            fallible=fallible,
            whole=[axis],
            takes_context=True,
        )[0]
    with array.session.begin_launch(operation, fallible=fallible) as launch:
        result = _add_scan_stages(launch, ufunc, kernel, array.get_expression(), array.tiles, axis, dtype)
        return create_array(launch, result, array.tiles)


def _add_scan_stages(
    launch: Launch,
    ufunc: np.ufunc,
    kernel: Payload,
    values: Expression,
    tiles: Grid,
    axis: int,
    dtype: np.dtype[Any],
) -> Stored:
    """Scan each block, and then apply the total of the blocks before it."""
    axes = make_identity_axes(len(tiles))
    result_spec, operands = OutputSpec(values.shape, dtype, axes), [Operand(values, axes)]
    loop = launch.plan_loop(tiles, operands)
    block_count, block_map = (
        get_chunk_counts(loop.blocks)[axis],
        AxisMap(axis, make_per_block_chunks(loop, axis)),
    )
    total_shape = (*values.shape[:axis], block_count, *values.shape[axis + 1 :])
    total_spec = OutputSpec(total_shape, dtype, (*axes[:axis], block_map, *axes[axis + 1 :]))
    local, totals = launch.add_stage(loop, kernel, operands, [result_spec, total_spec], takes_context=True)
    total_map = None
    if is_scanned := block_count > MAX_UNSCANNED_TOTALS:
        grid = totals.version.blocks
        row_count = launch.session.cluster_shape.max_block_elements // get_tile_elements(grid)
        groups = make_regular_chunks(block_count, min(max(2, row_count), MAX_UNSCANNED_TOTALS))
        total_kernel = pack_kernel(_accumulate_block, ufunc, axis, False)
        total_tiles = (*grid[:axis], groups, *grid[axis + 1 :])
        totals = _add_scan_stages(launch, ufunc, total_kernel, totals, total_tiles, axis, dtype)
        total_map = replace(block_map, before=2)  # The later tiles of a block start after its own total.
    operands = [Operand(local, axes), Operand(totals, (*axes[:axis], total_map, *axes[axis + 1 :]))]
    kernel = pack_kernel(_apply_carry, ufunc, axis, is_scanned)
    return launch.add_stage(loop, kernel, operands, [result_spec], takes_context=True)[0]


def _scan_array(
    ufunc: np.ufunc, skips_nan: bool, a: Any, axis: int | None = None, dtype: Any = None, out: Any = None
) -> Array:
    array = asarray(a)
    if axis is None or not array.ndim:
        array = array.reshape(-1)
    dtype = _choose_dtype(ufunc, array, dtype, out)
    return store_output(_scan_axis(ufunc, array, axis or 0, dtype, skips_nan), out, "unsafe")


def _scan_with_initial(
    ufunc: np.ufunc,
    x: Array,
    /,
    *,
    axis: int | None = None,
    dtype: Any = None,
    out: Any = None,
    include_initial: bool = False,
) -> Array:
    if axis is None and x.ndim > 1:
        raise ValueError(f"axis is required for an array of ndim={x.ndim}")
    result: Any = _scan_array(ufunc, False, x, axis, _choose_dtype(ufunc, x, dtype, out))
    if include_initial:
        shape = list(result.shape)
        shape[axis or 0] = 1
        result = np.concatenate([full(shape, ufunc.identity, result.dtype), result], axis or 0)
    return store_output(result, out, "unsafe")


implements(np.cumsum)(partial(_scan_array, np.add, False))
implements(np.cumprod)(partial(_scan_array, np.multiply, False))
implements(np.nancumsum)(partial(_scan_array, np.add, True))
implements(np.nancumprod)(partial(_scan_array, np.multiply, True))
implements(np.cumulative_sum)(partial(_scan_with_initial, np.add))
implements(np.cumulative_prod)(partial(_scan_with_initial, np.multiply))
