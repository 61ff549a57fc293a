"""Sorts a lane that does not fit in the cluster, as an expression.

The lane is divided into buckets of consecutive ranks, each of which fits in a buffer. A consumer reads the
lane once for each bucket that it needs, and sorts that bucket.
See journal/decisions/large-sorts-and-products.md.
"""

from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.creation import full
from reorder.array.core.lazy_results import add_or_defer_stage, make_tile_calls
from reorder.array.core.lowering import create_array, pack_kernel
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.sorting.columnsort import (
    choose_sort_kind,
    defer_columnsort,
    get_greatest_value,
    make_record_dtype,
    select_field,
)
from reorder.array.sorting.radix_select import select_ranks, supports_radix_select
from reorder.driver.call_site import capture_caller_state
from reorder.driver.launch import OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import BoxContext
from reorder.primitives.recomputation import discard_values
from reorder.primitives.shared_reads import has_kernel
from reorder.primitives.stage import AxisMap, Operand, make_identity_axes
from reorder.primitives.tiling import count_tiles, merge_runs, split_chunks
from reorder.protocol.grid import Grid, encode_chunks

BUCKETS_PER_BUFFER = 6
"""A pass holds two exchanges of a bucket, and those of the next bucket if it reads across their boundary."""


def defer_long_sort(lanes: Array, return_indices: bool, carries_indices: bool) -> Array:
    """Like store_columnsort, for a result that is not stored."""
    session, length = lanes.session, lanes.shape[1]
    dtype = make_record_dtype(lanes.dtype) if carries_indices else lanes.dtype
    max_length = max(
        session.cluster_shape.max_block_elements,
        MaterializationPolicy(session).get_buffer_bytes() // (BUCKETS_PER_BUFFER * dtype.itemsize),
    )
    if (bucket_count := -(-length // max_length)) > 1:
        _admit_repeated_reads(lanes, bucket_count)
        rows = [_divide_into_buckets(lane, bucket_count, dtype) for lane in lanes]
        lanes = np.concatenate(rows)  # type: ignore[assignment]
    result = defer_columnsort(lanes, dtype, length)
    result = select_field(result, "index" if return_indices else "value") if carries_indices else result
    return result.reshape(-1, bucket_count * lanes.shape[1])[:, :length]


def _admit_repeated_reads(lanes: Array, read_count: int) -> None:
    """Plan one read of lanes without running it, and refuse the sort if read_count of them are too costly."""
    session = lanes.session
    with session.lock:
        if session.is_predicting or not has_kernel(expression := lanes.get_expression()):
            return
        launch = session.begin_launch("sort", fallible=True)
        launch.origin, module_name = session.make_origin("sort")
        operands = [Operand(expression, make_identity_axes(lanes.ndim))]
        launch.add_stage(launch.plan_loop(lanes.tiles, operands), pack_kernel(discard_values), operands, ())
        session.add_passes(launch, capture_caller_state(module_name, launch.origin.lineno, session))
        session.admission.admit_work(launch, read_count)


def _divide_into_buckets(lane: Array, bucket_count: int, dtype: np.dtype[Any]) -> Any:
    """Return rows of equal length, each with consecutive ranks in any order. The last row is padded."""
    bucket_length = -(-lane.size // bucket_count)
    ranks = np.arange(bucket_length, lane.size, bucket_length)
    splitters = _find_splitters(lane, ranks)
    tiles = (split_chunks(lane.tiles[0], lane.session.cluster_shape.max_block_elements),)
    less_counts, equal_counts = _count_ranks(lane, tiles, splitters).transpose(1, 2, 0)
    # Elements that equal a splitter fill the lower bucket in the order of their indices.
    missing_counts = (ranks - less_counts.sum(1))[:, None] - (equal_counts.cumsum(1) - equal_counts)
    tile_lengths = np.repeat(*np.transpose(tiles[0]))
    cuts = [0 * tile_lengths, *(less_counts + missing_counts.clip(0, equal_counts)), tile_lengths]
    skipped_counts = [cuts[0], *less_counts]
    limits = pairwise([None, *splitters, None])
    parts = []
    for (starts, stops), skipped, (low, high) in zip(pairwise(cuts), skipped_counts, limits, strict=True):
        with lane.session.begin_launch("sort") as launch:
            counts = encode_chunks((stops - starts).tolist())
            (bucket,) = make_tile_calls(
                launch,
                pack_kernel(_select_bucket, low, high, starts - skipped),
                tiles,
                [Operand(lane.get_expression(), (AxisMap(0),))],
                [OutputSpec((int((stops - starts).sum()),), dtype, (AxisMap(0, counts),))],
            )
            parts.append(create_array(launch, bucket, (merge_runs(counts),)))
    if padding_length := bucket_count * bucket_length - lane.size:
        padding = get_greatest_value(lane.dtype)
        parts.append(full(padding_length, np.array((padding, lane.size) if dtype.names else padding, dtype)))
    return np.concatenate(parts).reshape(bucket_count, bucket_length)


def _find_splitters(lane: Array, ranks: NDArray[np.intp]) -> NDArray[Any]:
    """Return the elements with ranks, in the order in which NaN and NaT are last."""
    is_time = lane.dtype.kind in "mM"
    keys: Any = lane
    if is_time:
        keys = lane.astype(np.int64) - 1  # NaT is the least integer, which wraps around.
    elif not supports_radix_select(lane.dtype):
        keys = lane.astype(np.uint8 if lane.dtype == bool else lane.dtype.newbyteorder("="))
    selected, count = select_ranks(keys, lambda count: ranks.clip(0, max(0, count - 1)))
    splitters: NDArray[Any] = (selected + 1 if is_time else selected).astype(lane.dtype)
    splitters[ranks >= count] = get_greatest_value(lane.dtype)
    return splitters


def _count_ranks(lane: Array, tiles: Grid, splitters: NDArray[Any]) -> NDArray[np.intp]:
    """Return, for each tile, how many elements are below each splitter and how many equal it."""
    shape = (count_tiles(tiles), 2, len(splitters))
    with lane.session.begin_launch("sort") as launch:
        (counts,) = add_or_defer_stage(
            launch,
            pack_kernel(_count_tile_ranks, splitters),
            tiles,
            [Operand(lane.get_expression(), (AxisMap(0),))],
            [OutputSpec(shape, np.dtype(np.intp), (AxisMap(0, ((1, shape[0]),)), None, None))],
            per_tile=True,
        )
        result = create_array(launch, counts, tuple([((length, 1),) for length in shape]))
    return result.compute()


def _count_tile_ranks(splitters: NDArray[Any], context: TaskContext, values: NDArray[Any]) -> None:
    ordered = np.sort(values, kind=choose_sort_kind(values.dtype))
    less_counts = ordered.searchsorted(splitters)
    context.outputs[0][0] = less_counts, ordered.searchsorted(splitters, "right") - less_counts


def _select_bucket(
    low: Any, high: Any, offsets: NDArray[np.intp], context: BoxContext, values: NDArray[Any]
) -> None:
    """Sort the elements from low to high stably, and keep those of the bucket, which start at an offset."""
    (output,) = context.outputs
    is_candidate = np.ones(len(values), bool) if high is None else ~(values > high)
    if low is not None:
        is_candidate &= ~(values < low) if low == low else values != values
    if high is not None and high == high:
        is_candidate &= values == values
    indices = np.flatnonzero(is_candidate)
    span = slice(offset := offsets[context.tile_index[0]], offset + len(output))
    if output.dtype.names is None:
        output[...] = np.sort(values[indices], kind=choose_sort_kind(values.dtype))[span]
    else:
        indices = indices[np.argsort(values[indices], kind="stable")[span]]
        output["value"], output["index"] = values[indices], indices + context.region[0][0]
