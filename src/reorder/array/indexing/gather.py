"""Selection by integer arrays."""

from collections.abc import Mapping, Sequence
from functools import lru_cache
from math import isqrt, prod
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import add_blockwise, choose_loop_tiles, make_operands
from reorder.array.core.bypassing_reads import record_selection
from reorder.array.core.lazy_results import (
    count_output_bytes,
    defer_kernel,
    make_unit_tiles,
    should_defer_result,
)
from reorder.array.core.lowering import (
    Input,
    create_array,
    find_session,
    load_input,
    make_array,
    pack_cached,
)
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.point_reads import find_distinct_columns, pack_points, store_sparse_points
from reorder.array.core.redistribution import MAX_PEER_COUNT, get_policy, store_blocks
from reorder.array.core.views import (
    Shape,
    broadcast_shapes,
    gather_expression_points,
    reshape_expression,
    take_expression,
    transpose_expression,
)
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import (
    Expression,
    Gather,
    Source,
    get_nbytes,
    get_versions,
    has_source,
    is_rechunk,
    iterate_nodes,
)
from reorder.primitives.layout import find_layout
from reorder.primitives.payload import IndexPayload
from reorder.primitives.planning import get_output_blocks, plan_tile_loop
from reorder.primitives.recomputation import is_recomputed
from reorder.primitives.regions import Key, find_cell_indices
from reorder.primitives.stage import AxisMap, Operand, make_identity_axes
from reorder.primitives.tiling import count_tiles, fit_tiles, get_tile_elements, merge_runs
from reorder.protocol.grid import (
    Grid,
    encode_chunks,
    get_bounds,
    get_chunk_counts,
    get_grid_shape,
    make_regular_chunks,
)
from reorder.protocol.grid_caches import cache_by_grid

MAX_SMALL_ELEMENTS = 1 << 18
MAX_SMALL_INDEX_ELEMENTS = 1 << 16

MIN_EXPANDED_POINT_ELEMENTS = 256
"""An index that repeats slices of this size, as grouped arithmetic does, is small beside its result."""

HostIndices = Mapping[int, NDArray[np.int64]]


def broadcast_index_shapes(indices: Mapping[int, Input]) -> Shape:
    try:
        return broadcast_shapes(*[index.shape for index in indices.values()])
    except ValueError:
        shapes = " ".join(str(index.shape) for index in indices.values())
        raise IndexError(
            f"shape mismatch: indexing arrays could not be broadcast together with shapes {shapes}"
        ) from None


def normalize_index(axis: int, length: int, index: NDArray[Any]) -> NDArray[np.int64]:
    """Return non-negative int64 indices, or raise IndexError."""
    low, high = (int(index.min()), int(index.max())) if index.size else (0, -1)
    if low < -length or high >= length:
        value = index[(index < -length) | (index >= length)].flat[0]
        raise IndexError(f"index {value} is out of bounds for axis {axis} with size {length}")
    index = index.astype(np.int64, copy=False)
    return np.where(index < 0, index + length, index) if low < 0 else index


def add_bounds_check(launch: Launch, axis: int, length: int, index: Array) -> None:
    """Add a stage without outputs that fails in the first tile of index that is out of bounds."""
    operands = [Operand(index.get_expression(), make_identity_axes(index.ndim))]
    launch.add_stage(
        launch.plan_loop(index.tiles, operands), pack_cached(normalize_index, axis, length), operands, []
    )


def is_small(array: Array) -> bool:
    """Return whether every task can afford to read all of array."""
    return array.size <= min(MAX_SMALL_ELEMENTS, array.session.cluster_shape.max_block_elements)


def is_split(array: Array, axes: Sequence[int]) -> bool:
    """Return whether array is large and one of axes spans several blocks."""
    if is_small(array):
        return False
    layout = find_layout(array.get_expression())
    counts = get_chunk_counts(layout.blocks if layout else array.tiles)
    return any(counts[axis] > 1 for axis in axes)


def gather_points(
    array: Array, indices: Mapping[int, Input], result_axis: int, axis_names: Mapping[int, int]
) -> Array:
    """Return array indexed by one integer array per key of indices, whose broadcast axes go to result_axis.

    axis_names gives the axis number that an error message shows for each key.
    """
    point_shape = broadcast_index_shapes(indices)
    find_session([array, *indices.values()])
    if (
        0 not in point_shape
        and array.size
        and not array.dtype.hasobject
        and _should_index_in_tasks(array, indices)
    ):
        return _gather_in_tasks(array, indices, point_shape, result_axis, axis_names)
    host_indices = {}
    for axis, index in indices.items():
        values = index.compute() if isinstance(index, Array) else index
        values = values if prod(point_shape) else np.broadcast_to(values, point_shape)
        try:
            host_indices[axis] = normalize_index(axis_names[axis], array.shape[axis], values)
            continue
        except IndexError:
            if not isinstance(index, Array):
                raise
        # The indices were read to plan the transfers, but a task reports their error, with its tile.
        with array.session.begin_launch("getitem", wait=True) as launch:
            add_bounds_check(launch, axis_names[axis], array.shape[axis], index)
    return _gather_host_indices(array, host_indices, point_shape, result_axis)


def _should_index_in_tasks(array: Array, indices: Mapping[int, Input]) -> bool:
    """The alternative plans transfers in the driver, and sends all the indices to every node."""
    index_size = max([index.size for index in indices.values()])
    distributed = [index for index in indices.values() if isinstance(index, Array)]
    point_count, point_size = (
        prod(broadcast_index_shapes(indices)),
        array.size // prod([array.shape[axis] for axis in indices]),
    )
    is_stored = MaterializationPolicy(array.session).should_store_result(
        point_count * point_size * array.itemsize
    )
    is_expansion = point_size >= MIN_EXPANDED_POINT_ELEMENTS and point_count * point_size >= 2 * array.size
    if not distributed and (is_expansion or not is_stored):
        return False
    if index_size > MAX_SMALL_INDEX_ELEMENTS and array.size <= 8 * index_size:
        return True
    if any(index.nbytes > array.session.max_gather_bytes for index in distributed):
        return True
    return (
        bool(distributed)
        and not is_split(array, list(indices))
        and (is_small(array) or not has_source(array.get_expression()))
    )


def _gather_in_tasks(
    array: Array,
    indices: Mapping[int, Input],
    point_shape: Shape,
    result_axis: int,
    axis_names: Mapping[int, int],
) -> Array:
    """Each task reads its part of the indices, and the indexed axes whole."""
    point_labels = range(-len(point_shape), 0)
    kept = [axis for axis in range(array.ndim) if axis not in indices]
    labels = [*kept[:result_axis], *point_labels, *kept[result_axis:]]
    for axis, index in indices.items():
        if not isinstance(index, Array):
            normalize_index(axis_names[axis], array.shape[axis], index)
    axes = sorted(indices, key=lambda axis: not isinstance(indices[axis], Array))
    labelled = [(indices[axis], range(-indices[axis].ndim, 0)) for axis in axes]
    kept_tiles = [array.tiles[axis] for axis in kept]
    is_distributed = isinstance(labelled[0][0], Array)
    if is_distributed:
        point_tiles = choose_loop_tiles(labelled, point_labels)
    else:
        point_tiles = fit_tiles(point_shape, get_tile_elements(array.tiles[axis] for axis in axes))
    tiles = (*kept_tiles[:result_axis], *point_tiles, *kept_tiles[result_axis:])
    kernel = pack_cached(_gather_block, tuple(axes), tuple(axis_names[axis] for axis in axes), result_axis)
    with array.session.begin_launch("getitem", fallible=is_distributed) as launch:
        output = OutputSpec(get_grid_shape(tiles), array.dtype, make_identity_axes(len(tiles)))
        is_deferred = should_defer_result(
            get_policy(launch),
            count_output_bytes([output]),
            [item.get_expression() for item in (array, *indices.values()) if isinstance(item, Array)],
        )
        if len(indices) > 1 or is_deferred:
            # NumPy checks one index array after the other, which decides the error and its tile.
            for axis, index in indices.items():
                if isinstance(index, Array):
                    add_bounds_check(launch, axis_names[axis], array.shape[axis], index)
        inputs = [
            (load_input(launch, value), axes) for value, axes in (*labelled, (array, range(array.ndim)))
        ]
        if is_deferred:
            units, operands = make_unit_tiles(output.shape), make_operands(inputs, labels)
            if results := defer_kernel(launch, kernel, units, operands, [output], is_checked=True):
                return create_array(launch, results[0], tiles)
        return create_array(
            launch, *add_blockwise(launch, kernel, inputs, [(labels, array.dtype)], tiles=tiles)[0]
        )


def _gather_block(
    axes: Sequence[int], axis_names: Sequence[int], result_axis: int, *blocks: NDArray[Any]
) -> Any:
    *indices, values = blocks
    for axis, name, index in zip(axes, axis_names, indices, strict=True):
        normalize_index(name, values.shape[axis], index)
    moved = np.moveaxis(values, axes, range(result_axis, result_axis + len(axes)))
    key: Key = (*[slice(None)] * result_axis, *indices, ...)
    return moved[key]


class _ResultLayout(NamedTuple):
    """The selected elements are reshaped to shape and transposed by order."""

    shape: Shape
    order: tuple[int, ...]
    tiles: Grid


@lru_cache(maxsize=1024)
def find_spans(index_shapes: tuple[Shape, ...]) -> tuple[tuple[int, ...], ...] | None:
    """Return the point axes, from -1 down, that each index varies along, or None if two share an axis."""
    spans = tuple(tuple(axis for axis in range(-len(shape), 0) if shape[axis] != 1) for shape in index_shapes)
    return spans if sum(map(len, spans)) == len(set().union(*spans)) else None


@cache_by_grid(maxsize=1024)
def _plan_result(
    tiles: Grid,
    axes: tuple[int, ...],
    spans: tuple[tuple[int, ...], ...] | None,
    point_shape: Shape,
    result_axis: int,
) -> _ResultLayout:
    """Point axes are labelled -len(point_shape) to -1, and the other axes by their number in tiles."""
    point_labels = tuple(range(-len(point_shape), 0))
    label_tiles = {axis: chunks for axis, chunks in enumerate(tiles) if axis not in axes}
    kept = list(label_tiles)
    limits = [get_tile_elements([tiles[axis]]) for axis in axes]
    if spans is None:
        spans, limits = (point_labels, *[()] * (len(axes) - 1)), [prod(limits)] * len(axes)
    for span, limit in zip(spans, limits, strict=True):
        label_tiles.update(zip(span, fit_tiles([point_shape[label] for label in span], limit), strict=True))
    labels = [
        label for axis in range(len(tiles)) for label in (spans[axes.index(axis)] if axis in axes else [axis])
    ]
    result_labels = [*kept[:result_axis], *point_labels, *kept[result_axis:]]
    return _ResultLayout(
        get_grid_shape(tuple(label_tiles[label] for label in labels)),
        tuple(labels.index(label) if label in labels else -1 for label in result_labels),
        tuple(label_tiles.get(label, ((1, 1),)) for label in result_labels),
    )


def _gather_host_indices(array: Array, indices: HostIndices, point_shape: Shape, result_axis: int) -> Array:
    """Indices in np.ix_ form become one Take per axis. Others are expanded into a list of points."""
    spans = find_spans(tuple([index.shape for index in indices.values()]))
    if spans is not None and _is_scattered(array, indices):
        spans = None
    shape, order, tiles = _plan_result(array.tiles, tuple(indices), spans, point_shape, result_axis)

    def select_elements(expression: Expression, launch: Launch | None = None) -> Expression:
        """With launch, this may add stages that move fewer bytes."""
        if spans is not None:
            for axis, index in indices.items():
                expression = take_expression(expression, axis, index)
        else:
            points = np.stack([np.broadcast_to(index, point_shape).ravel() for index in indices.values()])
            if launch is None:
                expression = gather_expression_points(expression, tuple(indices), points)
            else:
                expression = _select_points(launch, array, list(indices), points)
        return transpose_expression(reshape_expression(expression, shape), order)

    with array.session.begin_launch("getitem") as launch:
        source = array.get_expression()
        expression = select_elements(source, launch)
        is_stored = get_policy(launch).should_store_selection(expression, source)
        result = make_array(
            launch, expression, tiles, is_stored or (spans is None and not has_source(source))
        )
        record_selection(launch, array, select_elements)
        return result


def _is_scattered(array: Array, indices: HostIndices) -> bool:
    """Return whether a single index jumps between blocks so often that ranges would be mostly unused."""
    (axis, index), *others = indices.items()
    expression = array.get_expression()
    if (
        others
        or not 8 <= index.size <= 2 * array.shape[axis]
        or not get_versions(expression)
        or has_source(expression)
    ):
        return False
    index = index.ravel()
    return 2 * int(np.count_nonzero(index[1:] - index[:-1] != 1)) > index.size and is_split(array, [axis])


def _select_points(
    launch: Launch, array: Array, axes: Sequence[int], points: NDArray[np.int64]
) -> Expression:
    """Return array at points (one row per axis), with the points along axes[0] and the rest of axes removed.

    If the points span blocks, each block first extracts its own, so that only selected elements travel, and a
    point that is selected many times travels once per receiving block.
    """
    source = array.get_expression()
    point_axis, point_count = axes[0], points.shape[1]

    def replace_axes(values: Sequence[Any], replacement: Any) -> tuple[Any, ...]:
        rest = [value for axis, value in enumerate(values) if axis not in axes]
        return (*rest[:point_axis], replacement, *rest[point_axis:])

    shape = replace_axes(array.shape, point_count)
    if 0 not in shape and any(is_recomputed(node) or is_rechunk(node) for node in iterate_nodes(source)):
        return _select_recomputed_points(launch, source, axes, points)
    # An expression would keep the whole array in scratch.
    if (
        0 not in shape
        and _reads_only_scratch(source)
        and (selection := store_sparse_points(launch, source, axes, points))
    ):
        return selection
    if 0 in shape or array.dtype.hasobject or has_source(source) or not is_split(array, axes):
        return gather_expression_points(source, tuple(axes), points)
    if not get_policy(launch).can_store(2 * prod(shape) * array.itemsize):
        cells = tuple(array.tiles[axis] for axis in axes)
        return Gather(source, shape, tuple(axes), IndexPayload(points.tobytes()), cells)
    layout = find_layout(source)
    grid: Grid = layout.blocks if layout else array.tiles
    cells = tuple(grid[axis] for axis in axes)
    cell_indices = find_cell_indices(cells, points)

    point_tiles = fit_tiles([point_count], get_tile_elements(array.tiles[axis] for axis in axes))
    receiver_loop = launch.plan_loop(replace_axes(array.tiles, point_tiles[0]), ())
    receiver_bounds = get_bounds(
        get_output_blocks(receiver_loop, make_identity_axes(len(shape)), shape)[point_axis]
    )
    keys = np.vstack(
        [cell_indices, np.searchsorted(receiver_bounds, np.arange(point_count), "right"), points]
    )
    distinct, inverse = find_distinct_columns(keys)

    packed = Gather(
        source,
        replace_axes(array.shape, len(distinct)),
        tuple(axes),
        IndexPayload(points[:, distinct].tobytes()),
        cells,
    )
    counts = encode_chunks(np.bincount(cell_indices[distinct], minlength=count_tiles(cells)).tolist())
    if layout is None:
        stored = launch.evaluate(packed, replace_axes(grid, merge_runs(counts)))
    else:
        tiles = replace_axes(grid, ((1, count_tiles(cells)),))
        loop = plan_tile_loop(tiles, layout.placement.shard_count, layout.placement.offset)
        maps = tuple(AxisMap(axis, counts if axis == point_axis else None) for axis in range(len(shape)))
        output = OutputSpec(packed.shape, packed.dtype, maps)
        (stored,) = launch.add_stage(loop, None, [Operand(packed, maps)], [output])
    cluster, receivers = launch.session.cluster_shape, keys[1, distinct]
    group_count = max(isqrt(cluster.node_count), -(-prod(packed.shape) // cluster.max_block_elements))
    if group_count <= MAX_PEER_COUNT < min(cluster.node_count, np.bincount(receivers).max(initial=0)):
        # The points of neighboring nodes are merged first, or each receiver would connect to most nodes.
        group_length = -(-len(distinct) // group_count)
        order = np.lexsort((receivers, np.arange(len(distinct)) // group_length))
        tiles = replace_axes(grid, make_regular_chunks(len(distinct), group_length))
        merged = take_expression(stored, point_axis, order)
        stored = store_blocks(launch, merged, plan_tile_loop(tiles, cluster.shard_count))
        inverse = np.argsort(order)[inverse]
    return take_expression(stored, point_axis, inverse)


def _reads_only_scratch(expression: Expression) -> bool:
    sources = [node for node in iterate_nodes(expression) if type(node) is Source]
    return bool(sources) and all(source.scratch_name for source in sources)


def _select_recomputed_points(
    launch: Launch, source: Expression, axes: Sequence[int], points: NDArray[np.int64]
) -> Expression:
    """Store the distinct points tile by tile, so that the user's function runs once for each tile."""
    packed, tiles, ranks = pack_points(source, axes, points)
    if get_policy(launch).should_store_result(get_nbytes(packed)):
        loop = plan_tile_loop(tiles, launch.session.cluster_shape.shard_count)
        maps = make_identity_axes(len(tiles))
        (packed,) = launch.add_stage(
            loop, None, [Operand(packed, maps)], [OutputSpec(packed.shape, packed.dtype, maps)]
        )
    return take_expression(packed, axes[0], ranks)
