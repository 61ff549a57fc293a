"""Reduces every group of elements along an axis in one launch.

See journal/decisions/xarray-grouped-reductions.md.
"""

import warnings
from collections.abc import Callable, Sequence
from functools import partial
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.core_axes import check_task_size
from reorder.array.core.lazy_results import defer_kernel, make_unit_tiles
from reorder.array.core.lowering import Tiled, create_array
from reorder.array.core.redistribution import get_policy
from reorder.array.core.safety import are_numeric
from reorder.array.core.streaming import (
    choose_streaming_tiles,
    get_state_limit,
    get_task_budget,
    limit_state_size,
    plan_pieces,
    plan_streaming_loop,
)
from reorder.array.core.views import take_expression
from reorder.array.reductions import group_kernels as kernels
from reorder.array.reductions.functions import choose_reducer
from reorder.array.reductions.lazy_reductions import reduce_in_order
from reorder.array.reductions.reducers import Reducer, narrow_state_dtypes
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.decoded_cache import MAX_CAPACITY_BYTES
from reorder.primitives.expressions import Expression, get_read_grid, has_source
from reorder.primitives.payload import pack_importable, pack_object
from reorder.primitives.planning import get_output_blocks, plan_tile_loop
from reorder.primitives.stage import AxisMap, Loop, Operand, make_identity_axes
from reorder.primitives.tiling import get_max_chunk, get_tile_elements, subdivide_tiles
from reorder.protocol.grid import Chunks, Grid, encode_chunks, get_bounds, group_chunks, make_regular_chunks

Indices = NDArray[np.int64]

MAX_FLAT_BLOCKS = 256
"""Groups that span more blocks along their axis are reduced by a tree. Each task would read all."""
TREE_FAN_IN = 16
"""Each level is this much smaller than its input, in bytes, unless that needs over MAX_FLAT_BLOCKS inputs."""

MAX_READS_PER_CHUNK = 8
"""How often a chunk of a file may be decoded in order to avoid storing large partial states."""

MAX_STATE_FRACTION = 0.04
"""Of a file. Partial states are large if they exceed this, and also the budgets of all executors."""

MAX_UNORDERED_FRACTION = 0.125
"""Of a small file. Up to this size of the partial states, its chunks are not ordered by group."""


def reduce_groups(
    array: Array, axis: int, codes: Indices, function: Callable[..., Any], **options: Any
) -> Array:
    """Return the array whose element g along axis reduces the elements i with codes[i] == g by function.

    array is not empty, codes has every value from 0 to its maximum, and an element with code -1 is ignored.
    function is called on a probe to find its dtype. Unless it is a NumPy reduction that can be split, each
    group is collected in one task. It must not raise for numbers.
    """
    probe = np.ones((1, 3), array.dtype)
    with warnings.catch_warnings(action="ignore"):
        dtype = np.asarray(function(probe, axis=1, **options)).dtype
    reducer = choose_reducer(function, array.dtype, dtype, options, None)
    if reducer is None:
        check_task_size(array.session, "groupby", int(np.bincount(codes[codes >= 0]).max()) * array.itemsize)
    with array.session.begin_launch("groupby", fallible=not are_numeric([array.dtype])) as launch:
        values = Tiled(array.get_expression(), array.tiles)
        batch_function: kernels.BatchFunction = (
            partial(kernels.apply_to_groups, partial(function, **options))
            if reducer is None
            else partial(reduce_in_order, reducer)
        )
        result = _defer_groups(launch, batch_function, axis, codes, values, dtype)
        if result is None and reducer is None:
            (result,) = _add_group_stage(launch, batch_function, axis, codes, [values], [dtype])
        elif result is None and reducer is not None and has_source(values.expression):
            result = _add_streaming_stages(launch, values, axis, codes, reducer, dtype)
        if result is None:
            assert reducer is not None
            result = _add_stored_stages(launch, values, axis, codes, reducer, dtype)
        is_split = len(get_bounds(result.tiles[axis])) > 2
        tile_length = get_max_chunk((result if is_split else array).tiles[axis])
        chunks = make_regular_chunks(result.shape[axis], tile_length)
        return create_array(launch, result.expression, _replace_axis(array.tiles, axis, chunks))


def _defer_groups(
    launch: Launch,
    function: kernels.BatchFunction,
    axis: int,
    codes: Indices,
    values: Tiled,
    dtype: np.dtype[Any],
) -> Tiled | None:
    """Return the result as an expression whose tiles are single groups, or None if launch has to store it."""
    shape = (*values.shape[:axis], int(codes.max()) + 1, *values.shape[axis + 1 :])
    if get_policy(launch).should_store_result(prod(shape) * dtype.itemsize):
        return None
    values, codes = _order_elements_by_group(values, axis, codes)
    axes = make_identity_axes(len(shape))
    results = defer_kernel(
        launch,
        pack_importable(kernels.GroupKernel(function, axis, codes.astype(np.int32))),
        _replace_axis(make_unit_tiles(shape), axis, values.tiles[axis]),
        [Operand(values.expression, axes)],
        [OutputSpec(shape, dtype, (*axes[:axis], AxisMap(axis, ((1, shape[axis]),)), *axes[axis + 1 :]))],
        takes_context=True,
    )
    return Tiled(results[0], get_read_grid(results[0])) if results else None


def _order_elements_by_group(values: Tiled, axis: int, codes: Indices) -> tuple[Tiled, Indices]:
    """Return the elements that have a group, with one tile per group along axis, and their codes."""
    expression, tiles = values
    if codes[0] < 0 or (np.diff(codes) < 0).any():
        order = np.argsort(codes, kind="stable")[np.count_nonzero(codes < 0) :]
        expression, codes = take_expression(expression, axis, order), codes[order]
    return Tiled(expression, _replace_axis(tiles, axis, encode_chunks(np.bincount(codes).tolist()))), codes


def _get_state_dtypes(reducer: Reducer, dtype: np.dtype[Any], length: int) -> tuple[np.dtype[Any], ...]:
    state = kernels.reduce_batch(reducer, True, False, np.ones((1, 1), dtype))
    return narrow_state_dtypes(reducer, [part.dtype for part in state], length)


def _add_stored_stages(
    launch: Launch, values: Tiled, axis: int, codes: Indices, reducer: Reducer, dtype: np.dtype[Any]
) -> Tiled:
    """Reduce the part of each group that lies in one block, and merge the parts.

    Whole groups are reduced at once if they are local, or if the states would be no cheaper to move.
    """
    operand = Operand(values.expression, make_identity_axes(len(values.tiles)))
    block_tiles = get_bounds(launch.plan_loop(values.tiles, [operand]).blocks[axis])
    bounds = np.take(get_bounds(values.tiles[axis]), block_tiles)
    dtypes = _get_state_dtypes(reducer, values.dtype, len(codes))
    if _find_bounds(codes, bounds)[1] >= 2 * np.diff(bounds).max():
        part_codes, state_codes = _split_groups(codes, bounds)
        if 2 * len(state_codes) * sum(item.itemsize for item in dtypes) < len(codes) * values.dtype.itemsize:
            function = partial(kernels.reduce_batch, reducer, True, False)
            states = _add_group_stage(launch, function, axis, part_codes, [values], dtypes, bounds)
            if _has_distant_parts(codes, bounds):
                return _add_tree_stages(launch, states, axis, state_codes, reducer, dtypes, dtype, False)
            return _merge_states(launch, states, axis, state_codes, reducer, dtype)
        if not has_source(values.expression) and _has_distant_parts(codes, bounds):
            return _add_tree_stages(launch, [values], axis, codes, reducer, dtypes, dtype, True)
    function = partial(kernels.reduce_batch, reducer, True, True)
    return _add_group_stage(launch, function, axis, codes, [values], [dtype])[0]


def _has_distant_parts(codes: Indices, bounds: Indices) -> bool:
    """Return whether a task with whole groups would read over MAX_FLAT_BLOCKS of the blocks at bounds."""
    return bool(np.diff(bounds.searchsorted(_find_bounds(codes, bounds)[0])).max() > MAX_FLAT_BLOCKS)


def _add_tree_stages(
    launch: Launch,
    inputs: Sequence[Tiled],
    axis: int,
    codes: Indices,
    reducer: Reducer,
    state_dtypes: Sequence[np.dtype[Any]],
    dtype: np.dtype[Any],
    is_first: bool,
) -> Tiled:
    """Reduce values or states in levels. Each tile has at most MAX_FLAT_BLOCKS elements, all of one group."""
    state_bytes = sum(item.itemsize for item in state_dtypes)
    growth = -(-state_bytes // sum(item.expression.dtype.itemsize for item in inputs))
    fan_in = max(TREE_FAN_IN, min(TREE_FAN_IN * growth, MAX_FLAT_BLOCKS))
    order = np.argsort(codes, kind="stable")[np.count_nonzero(codes < 0) :]
    codes = codes[order]
    starts = np.flatnonzero((np.arange(len(codes)) - codes.searchsorted(codes)) % fan_in == 0)
    sizes, is_last = np.diff(starts, append=len(codes)), len(starts) == int(codes[-1]) + 1
    chunks = encode_chunks(sizes.tolist())
    inputs = [
        Tiled(take_expression(expression, axis, order), _replace_axis(tiles, axis, chunks))
        for expression, tiles in inputs
    ]
    function = partial(kernels.reduce_batch, reducer, is_first, is_last)
    part_codes = np.repeat(np.arange(len(starts)), sizes)
    results = _add_group_stage(
        launch, function, axis, part_codes, inputs, [dtype] if is_last else state_dtypes
    )
    if is_last:
        return results[0]
    return _add_tree_stages(launch, results, axis, codes[starts], reducer, state_dtypes, dtype, False)


def _merge_states(
    launch: Launch, states: Sequence[Tiled], axis: int, codes: Indices, reducer: Reducer, dtype: np.dtype[Any]
) -> Tiled:
    function = partial(kernels.reduce_batch, reducer, False, True)
    return _add_group_stage(launch, function, axis, codes, states, [dtype])[0]


def _add_streaming_stages(
    launch: Launch, values: Tiled, axis: int, codes: Indices, reducer: Reducer, dtype: np.dtype[Any]
) -> Tiled | None:
    """Reduce a file without storing it. Return None if the partial states would be larger than the file."""
    cluster, identity = launch.session.cluster_shape, make_identity_axes(len(values.tiles))
    dtypes, budget = _get_state_dtypes(reducer, values.dtype, len(codes)), get_task_budget(cluster)
    state_bytes = sum(item.itemsize for item in dtypes)
    values = values._replace(tiles=choose_streaming_tiles(cluster, [values.expression], values.tiles))
    # In file order, each executor gets the chunks that it may have cached for another reduction.
    unordered_state_bytes = cluster.executor_count * (int(codes.max()) + 1) * state_bytes
    is_cacheable = prod(values.shape) * values.dtype.itemsize <= cluster.executor_count * MAX_CAPACITY_BYTES
    if (
        not is_cacheable
        or unordered_state_bytes > MAX_UNORDERED_FRACTION * len(codes) * values.dtype.itemsize
    ):
        values, codes = _order_tiles_by_group(values, axis, codes)
    tile_bounds = np.array(get_bounds(values.tiles[axis]))
    tile_groups = int(_count_groups(codes, tile_bounds).max())
    operands = [Operand(values.expression, identity)]
    loop = plan_streaming_loop(launch, values.tiles, operands, [axis], state_bytes * tile_groups)
    blocks = get_output_blocks(loop, identity, values.shape)
    block_bounds, other_blocks = np.array(get_bounds(blocks[axis])), _replace_axis(blocks, axis, ((1, 1),))
    group_bytes = get_tile_elements(other_blocks) * state_bytes
    max_groups = max(get_state_limit(cluster) // group_bytes, tile_groups * 5 // 4 + 1)
    bounds = _limit_group_count(codes, block_bounds, tile_bounds, max_groups)

    whole_bounds, max_length = _find_bounds(codes, bounds)
    read_count = -(-int(_count_groups(codes, whole_bounds).max()) // (max_groups + 1))
    part_codes, state_codes = _split_groups(codes, bounds)
    file_bytes = prod(values.shape) * values.dtype.itemsize
    state_fraction = len(state_codes) * state_bytes / (len(codes) * values.dtype.itemsize)
    is_large = state_fraction > max(MAX_STATE_FRACTION, min(1, budget * cluster.executor_count / file_bytes))
    is_balanced = read_count == 1 and 2 * max_length <= 3 * np.diff(block_bounds).max()
    is_last = is_balanced or (is_large and read_count <= MAX_READS_PER_CHUNK)
    if is_last:
        bounds, part_codes, other_blocks = whole_bounds, codes, subdivide_tiles(other_blocks, read_count)
    elif is_large and state_fraction >= 1:
        return None
    else:
        bounds = _find_bounds(part_codes, bounds)[0]
    task_groups = int(_count_groups(part_codes, bounds).max())
    other_blocks = limit_state_size(cluster, other_blocks, [axis], task_groups * state_bytes)
    pieces = plan_pieces(cluster, values.tiles, [axis]).follow_scans(values.expression)
    kernel = kernels.StreamingGroupKernel(reducer, pieces, part_codes.astype(np.int32), dtypes, is_last)
    loop = plan_tile_loop(
        _replace_axis(other_blocks, axis, encode_chunks(np.diff(bounds))), cluster.shard_count
    )
    results = _append_stage(launch, loop, kernel, [values], [dtype] if is_last else dtypes)
    if not is_last and _has_distant_parts(codes, bounds):
        return _add_tree_stages(launch, results, axis, state_codes, reducer, dtypes, dtype, False)
    return results[0] if is_last else _merge_states(launch, results, axis, state_codes, reducer, dtype)


def _order_tiles_by_group(values: Tiled, axis: int, codes: Indices) -> tuple[Tiled, Indices]:
    """Make neighbors of the tiles that have the same groups, such as each January, so that a task has few."""
    bounds, group_count = np.array(get_bounds(values.tiles[axis])), int(codes.max()) + 1
    # The first code and not the least, which is 0 for every tile in which periodic groups start again.
    keys = np.where(codes[bounds[:-1]] < 0, np.maximum.reduceat(codes, bounds[:-1]), codes[bounds[:-1]])
    if (np.diff(keys[keys >= 0]) >= 0).all() or 2 * _count_groups(codes, bounds).max() > group_count:
        return values, codes
    order = np.argsort(keys, kind="stable")
    sizes = np.diff(bounds)[order]
    indices = np.arange(len(codes)) + np.repeat(bounds[order] - (np.cumsum(sizes) - sizes), sizes)
    tiles = _replace_axis(values.tiles, axis, encode_chunks(sizes.tolist()))
    return Tiled(take_expression(values.expression, axis, indices), tiles), codes[indices]


def _list_group_parts(codes: Indices, bounds: Indices) -> tuple[Indices, Indices]:
    """Cut the groups at bounds. Return the key of each element's part, and the sorted keys of all parts."""
    keys = np.repeat(np.arange(len(bounds) - 1), np.diff(bounds)) * (codes.max() + 1) + codes
    ordered = np.sort(keys[codes >= 0])  # np.unique hashes integers, which is 20 times as slow.
    return keys, ordered[np.diff(ordered, prepend=-1) > 0]


def _count_groups(codes: Indices, bounds: Indices) -> Indices:
    """Return the number of groups that have an element between each two bounds."""
    return np.bincount(_list_group_parts(codes, bounds)[1] // (codes.max() + 1), minlength=len(bounds) - 1)


def _limit_group_count(codes: Indices, bounds: Indices, tile_bounds: Indices, max_groups: int) -> Indices:
    """Halve the parts between bounds, at tile bounds, until none has more than max_groups groups."""
    while (is_large := _count_groups(codes, bounds) > max_groups).any():
        indices = np.searchsorted(tile_bounds, bounds)
        bounds = np.union1d(bounds, tile_bounds[(indices[:-1] + indices[1:])[is_large] // 2])
    return bounds


def _replace_axis(tiles: Grid, axis: int, chunks: Chunks) -> Grid:
    return (*tiles[:axis], chunks, *tiles[axis + 1 :])


def _find_bounds(codes: Indices, preferred: Indices) -> tuple[Indices, int]:
    """Move each preferred bound up until all codes before it are below all codes after it.

    Return the bounds and the largest distance between two of them. Each part contains a group.
    """
    before = np.maximum.accumulate(codes)[:-1]
    after = np.minimum.accumulate(np.where(codes < 0, len(codes), codes)[::-1])[::-1][1:]
    is_valid = (before < after) & (codes[1:] >= 0) & (before >= 0)
    candidates = np.concatenate([[0], np.nonzero(is_valid)[0] + 1, [len(codes)]])
    bounds = np.unique(candidates[np.searchsorted(candidates, preferred)])
    return bounds, int(np.diff(bounds).max())


def _split_groups(codes: Indices, bounds: Indices) -> tuple[Indices, Indices]:
    """Cut the groups at bounds. Return the codes of the parts, and the group of each part."""
    keys, part_keys = _list_group_parts(codes, bounds)
    return np.where(codes >= 0, np.searchsorted(part_keys, keys), -1), part_keys % (codes.max() + 1)


def _add_group_stage(
    launch: Launch,
    function: kernels.BatchFunction,
    axis: int,
    codes: Indices,
    inputs: Sequence[Tiled],
    dtypes: Sequence[np.dtype[Any]],
    preferred_bounds: Indices | None = None,
) -> list[Tiled]:
    """Add a stage whose tasks hold whole groups."""
    if preferred_bounds is None and _should_order_elements(launch, inputs[0].expression, codes):
        values, codes = _order_elements_by_group(inputs[0], axis, codes)
        inputs = [values]
    expression, tiles = inputs[0]
    preferred = np.array(get_bounds(tiles[axis])) if preferred_bounds is None else preferred_bounds
    bounds, max_length = _find_bounds(codes, preferred)
    loop_tiles = _replace_axis(tiles, axis, encode_chunks(np.diff(bounds)))
    growth = max_length // int(np.diff(preferred).max())
    cluster = launch.session.cluster_shape
    max_elements = cluster.max_block_elements
    if has_source(expression):  # Tasks that split a file chunk each decode it.
        max_elements = max(get_tile_elements(get_read_grid(expression)), get_state_limit(cluster) // 8)
    growth = max(growth, get_tile_elements(loop_tiles) // max_elements)
    if growth > 1:
        loop_tiles = split_other_axes(launch, loop_tiles, [axis], growth)
    operands = [Operand(item.expression, make_identity_axes(len(tiles))) for item in inputs]
    loop = launch.plan_loop(loop_tiles, operands)
    kernel = kernels.GroupKernel(function, axis, codes.astype(np.int32))
    return _append_stage(launch, loop, kernel, inputs, dtypes)


def _should_order_elements(launch: Launch, expression: Expression, codes: Indices) -> bool:
    """Return whether groups alternate along a file that does not fit. Each task would read all of it."""
    if not has_source(expression) or get_policy(launch).can_buffer(expression):
        return False
    return bool(_find_bounds(codes, np.arange(len(codes) + 1))[1] > 2 * np.bincount(codes[codes >= 0]).max())


def _append_stage(
    launch: Launch,
    loop: Loop,
    kernel: kernels.GroupKernel | kernels.StreamingGroupKernel,
    inputs: Sequence[Tiled],
    dtypes: Sequence[np.dtype[Any]],
) -> list[Tiled]:
    """Add the stage of kernel. Each tile of loop writes the groups that lie in it."""
    axis, (expression, tiles) = kernel.axis, inputs[0]
    bounds = np.array(get_bounds(loop.tiles[axis]))
    group_bounds = np.maximum.accumulate(kernel.codes)[bounds[1:] - 1] + 1
    group_counts = result_counts = np.diff(group_bounds, prepend=0)
    if has_source(expression):
        loop = _refine_tiles(loop, choose_streaming_tiles(launch.session.cluster_shape, [expression], tiles))
        fine_bounds = np.array(get_bounds(loop.tiles[axis]))
        group_counts = np.zeros(len(fine_bounds) - 1, int)
        group_counts[fine_bounds.searchsorted(bounds[:-1])] = result_counts
    axes = make_identity_axes(len(tiles))
    shape = (*expression.shape[:axis], int(group_bounds[-1]), *expression.shape[axis + 1 :])
    output_axes = (*axes[:axis], AxisMap(axis, encode_chunks(group_counts.tolist())), *axes[axis + 1 :])
    results = launch.add_stage(
        loop,
        pack_object(kernel),
        [Operand(item.expression, axes) for item in inputs],
        [OutputSpec(shape, dtype, output_axes) for dtype in dtypes],
        takes_context=True,
        lazy_operands=isinstance(kernel, kernels.StreamingGroupKernel),
    )
    result_tiles = _replace_axis(tiles, axis, encode_chunks(result_counts.tolist()))
    return [Tiled(result, result_tiles) for result in results]


def _refine_tiles(loop: Loop, tiles: Grid) -> Loop:
    """Return loop with the same blocks and with its tiles cut at those of the input, which a fault names."""
    fine_tiles, blocks = [], []
    for coarse, groups, chunks in zip(loop.tiles, loop.blocks, tiles, strict=True):
        bounds = np.union1d(get_bounds(coarse), get_bounds(chunks))
        fine_tiles.append(encode_chunks(np.diff(bounds).tolist()))
        block_bounds = bounds.searchsorted(get_bounds(group_chunks(coarse, groups)))
        blocks.append(encode_chunks(np.diff(block_bounds).tolist()))
    return Loop(tuple(fine_tiles), tuple(blocks), loop.placement)


def split_other_axes(launch: Launch, tiles: Grid, axes: Sequence[int], growth: int) -> Grid:
    """Compensate for tiles that have grown along axes, as far as the size and the count of blocks require."""
    cluster = launch.session.cluster_shape
    tile_count = prod(len(get_bounds(chunks)) - 1 for chunks in tiles)
    required = max(
        -(-cluster.executor_count // tile_count),
        -(-prod(map(get_max_chunk, tiles)) // cluster.max_block_elements),
    )
    others = tuple(chunks for axis, chunks in enumerate(tiles) if axis not in axes)
    split = iter(subdivide_tiles(others, min(growth, required)))
    return tuple(chunks if axis in axes else next(split) for axis, chunks in enumerate(tiles))
