"""Reduces every group of elements along an axis in one launch. See journal/xarray-grouped-reductions.md."""

import warnings
from collections.abc import Callable, Sequence
from functools import partial
from math import ceil, prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.chunking import count_tiles, get_max_chunk, get_tile_elements, subdivide_tiles
from reorder.array.core.lowering import Tiled, create_array, has_source
from reorder.array.reductions import group_kernels as kernels
from reorder.array.reductions.functions import choose_reducer
from reorder.array.reductions.reducers import Reducer
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.payload import pack_object
from reorder.primitives.stage import AxisMap, Operand, make_identity_axes
from reorder.protocol.grid import Chunks, Grid, encode_chunks, get_bounds, make_regular_chunks

Indices = NDArray[np.int64]

MAX_READS_PER_CHUNK = 8
"""How often a chunk of a file may be decoded in order to avoid storing the file."""


def reduce_groups(
    array: Array, axis: int, codes: Indices, function: Callable[..., Any], **options: Any
) -> Array:
    """Return the array whose element g along axis reduces the elements i with codes[i] == g by function.

    array is not empty, codes has every value from 0 to its maximum, and an element with code -1 is ignored.
    function is called on a probe to find its dtype. Unless it is a NumPy reduction that can be split, each
    group is collected in one task.
    """
    probe = np.ones((1, 3), array.dtype)
    with warnings.catch_warnings(action="ignore"):
        dtype = np.asarray(function(probe, axis=1, **options)).dtype
    reducer = choose_reducer(function, array.dtype, dtype, options, None)
    is_safe = reducer is not None and array.dtype.kind in "biufc"
    with array.session.begin_launch("groupby", fallible=not is_safe) as launch:
        inputs = [Tiled(array.get_expression(), array.tiles)]
        if reducer is None:
            batch_function = partial(kernels.apply_to_group, partial(function, **options))
        else:
            states = _add_partial_stage(launch, inputs[0], axis, codes, reducer)
            inputs, codes = states or (inputs, codes)
            batch_function = partial(kernels.reduce_batch, reducer, states is None, True)
        kernel = kernels.GroupKernel(batch_function, axis, codes.astype(np.int32), reducer is not None)
        (result,) = _add_group_stage(
            launch, kernel, inputs, np.array(get_bounds(inputs[0].tiles[axis])), [dtype]
        )
        is_split = len(get_bounds(result.tiles[axis])) > 2
        tile_length = get_max_chunk((result if is_split else array).tiles[axis])
        chunks = make_regular_chunks(result.shape[axis], tile_length)
        return create_array(launch, result.expression, _replace_axis(array.tiles, axis, chunks))


def _add_partial_stage(
    launch: Launch, values: Tiled, axis: int, codes: Indices, reducer: Reducer
) -> tuple[list[Tiled], Indices] | None:
    """Reduce the part of each group that lies in one block. Return the states and their codes.

    Return None if whole groups are local enough, or the states would be no cheaper to move than the values.
    """
    operand = Operand(values.expression, make_identity_axes(len(values.tiles)))
    block_tiles = get_bounds(launch.plan_loop(values.tiles, [operand]).blocks[axis])
    block_bounds = np.take(get_bounds(values.tiles[axis]), block_tiles)
    if _find_bounds(codes, block_bounds)[1] < 2 * np.diff(block_bounds).max():
        return None
    function = partial(kernels.reduce_batch, reducer, True, False)
    dtypes = [part.dtype for part in function(np.ones((1, 1), values.dtype))]
    state_size = sum(dtype.itemsize for dtype in dtypes) / values.dtype.itemsize
    bounds, is_file = block_bounds, has_source(values.expression)
    part_codes, state_codes = _split_groups(codes, bounds)
    # The file may not fit in the cluster. A task then streams several blocks, so that the states do.
    cluster, split_count = launch.session.cluster_shape, 1
    row_elements = get_tile_elements(values.tiles) // get_max_chunk(values.tiles[axis])
    while is_file and len(state_codes) * state_size * 8 > len(codes) and len(bounds) > 2:
        longer = np.union1d(bounds[::2], bounds[-1])
        split = _split_groups(codes, longer)
        task_count = (
            (len(longer) - 1) * count_tiles(values.tiles) // (len(get_bounds(values.tiles[axis])) - 1)
        )
        task_elements = len(split[1]) / (len(longer) - 1) * state_size * row_elements
        # States that are too large for one task are divided along the other axes.
        required_splits = ceil(task_elements / (8 * cluster.max_block_elements))
        if task_count < cluster.shard_count or required_splits > MAX_READS_PER_CHUNK:
            break
        bounds, split_count, (part_codes, state_codes) = longer, required_splits, split
    if len(state_codes) * state_size * (1 if is_file else 2) >= len(codes):
        return None
    merge = partial(kernels.reduce_batch, reducer, False, False)
    pieces = tuple(block_bounds.tolist()) if is_file else ()
    kernel = kernels.GroupKernel(function, axis, part_codes.astype(np.int32), True, pieces, merge)
    other_tiles = subdivide_tiles(_replace_axis(values.tiles, axis, ((1, 1),)), split_count)
    values = Tiled(values.expression, _replace_axis(other_tiles, axis, values.tiles[axis]))
    return _add_group_stage(launch, kernel, [values], bounds, dtypes), state_codes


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
    group_count = codes.max() + 1
    keys = np.repeat(np.arange(len(bounds) - 1), np.diff(bounds)) * group_count + codes
    part_keys = np.unique(keys[codes >= 0])
    return np.where(codes >= 0, np.searchsorted(part_keys, keys), -1), part_keys % group_count


def _add_group_stage(
    launch: Launch,
    kernel: kernels.GroupKernel,
    inputs: Sequence[Tiled],
    preferred: Indices,
    dtypes: Sequence[Any],
) -> list[Tiled]:
    axis, codes, (expression, tiles) = kernel.axis, kernel.codes.astype(np.int64), inputs[0]
    bounds, max_length = _find_bounds(codes, preferred)
    loop_tiles = _replace_axis(tiles, axis, encode_chunks(np.diff(bounds)))
    growth = max_length // int(np.diff(preferred).max())
    if growth > 1:
        loop_tiles = split_other_axes(launch, loop_tiles, [axis], growth)
    if has_source(expression) and _replace_axis(loop_tiles, axis, tiles[axis]) != tiles:
        # Every task would otherwise decode every chunk that its groups touch.
        inputs = [Tiled(launch.evaluate(*item), item.tiles) for item in inputs]
    group_bounds = np.maximum.accumulate(codes)[bounds[1:] - 1] + 1
    group_chunks = encode_chunks(np.diff(group_bounds, prepend=0))
    axes = make_identity_axes(len(tiles))
    operands = [Operand(item.expression, axes) for item in inputs]
    shape = (*expression.shape[:axis], int(group_bounds[-1]), *expression.shape[axis + 1 :])
    output_axes = (*axes[:axis], AxisMap(axis, group_chunks), *axes[axis + 1 :])
    outputs = [OutputSpec(shape, np.dtype(dtype), output_axes) for dtype in dtypes]
    loop = launch.plan_loop(loop_tiles, operands, per_tile=not kernel.is_batched)
    results = launch.add_stage(
        loop, pack_object(kernel), operands, outputs, takes_context=True, lazy_operands=True
    )
    return [Tiled(result, _replace_axis(tiles, axis, group_chunks)) for result in results]


def split_other_axes(launch: Launch, tiles: Grid, axes: Sequence[int], growth: int) -> Grid:
    """Compensate for tiles that have grown along axes, as far as the size and the count of blocks require."""
    cluster = launch.session.cluster_shape
    tile_count = prod(len(get_bounds(chunks)) - 1 for chunks in tiles)
    required = max(
        -(-cluster.shard_count // tile_count),
        -(-prod(map(get_max_chunk, tiles)) // cluster.max_block_elements),
    )
    others = tuple(chunks for axis, chunks in enumerate(tiles) if axis not in axes)
    split = iter(subdivide_tiles(others, min(growth, required)))
    return tuple(chunks if axis in axes else next(split) for axis, chunks in enumerate(tiles))
