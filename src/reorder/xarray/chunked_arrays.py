"""The operations on Arrays that xarray requests from its chunk manager."""

import traceback
from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate, pairwise
from typing import Any

import numpy as np
import xarray as xr
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import NDArray

from reorder.array.core import creation
from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.bypassing_reads import gather_bypassing
from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.lowering import create_array
from reorder.array.core.reading import gather_expressions
from reorder.driver.frontend.session import get_session
from reorder.errors import ClusterError
from reorder.primitives.payload import pack_object
from reorder.primitives.tiling import unify_tiles
from reorder.protocol.grid import Chunks, decode_chunks
from reorder.xarray.compat.readers import find_zarr_array, is_file_reader, make_source_node
from reorder.xarray.storing import ArrayWrite, PendingWrite, write_through_client


def normalize_chunk_sizes(
    chunks: Any,
    shape: Any = None,
    limit: Any = None,
    dtype: Any = None,
    previous_chunks: Any = None,
) -> tuple[tuple[int, ...], ...]:
    dtype = np.dtype(dtype)
    previous = None if previous_chunks is None else normalize_chunks(previous_chunks, shape, dtype)
    return tuple(map(decode_chunks, normalize_chunks(chunks, shape, dtype, previous, limit)))


def create_from_array(data: Any, chunks: Any) -> Any:
    """Return an Array, without reading a file. Python objects, such as cftime dates, stay in NumPy."""
    if hasattr(data, "__array_function__") and hasattr(data, "chunks") and not isinstance(data, Array):
        raise TypeError(
            f"a {type(data).__module__}.{type(data).__name__} cannot be converted implicitly; open the "
            "data again while the client is connected, or call .compute() on it first"
        )
    if data.dtype.hasobject:
        return np.array(data)
    try:
        session = get_session()
    except ClusterError:
        if _is_default_open_zarr():
            return data.array
        raise
    if _wraps_array(data):
        return rechunk_array(data if type(data) is Array else data.get_duck_array(), chunks)
    if not is_file_reader(data):
        # Loading data itself would fill the cache of its dataset, which would then miss later updates.
        data = data if find_zarr_array(data) is None else data[(slice(None),) * data.ndim]
        return creation.asarray(np.asarray(data), chunks=chunks)
    tiles = normalize_chunks(chunks, data.shape, data.dtype)
    source = make_source_node(data, tiles)
    with session.begin_launch("open") as launch:
        array = create_array(launch, source, tiles)
    array.is_opened_variable = True
    return array


def _wraps_array(data: Any) -> bool:
    """A backend that calls open_zarr, such as kerchunk's, returns Arrays, which xarray wraps in indexers."""
    while type(data).__module__.startswith("xarray.") and hasattr(data, "array"):
        data = data.array
    return type(data) is Array


def rechunk_array(data: Array, chunks: Any) -> Array:
    """The result never aliases data, even if it has the same chunks."""
    result = creation.asarray(data, chunks=chunks, copy=True)
    result.is_opened_variable = data.is_opened_variable
    return result


def gather_arrays(arrays: Sequence[Array]) -> list[NDArray[Any]]:
    """Gather the variables of a dataset concurrently."""
    if len({array.session for array in arrays}) != 1:
        return [array.compute() for array in arrays]
    with (session := arrays[0].session).get_lock():
        return gather_bypassing(session, arrays) or gather_expressions(
            session, [(array.get_expression(), array.tiles) for array in arrays]
        )


def unify_chunks(*args: Any) -> tuple[dict[Any, Any], list[Array]]:
    """Split every dimension at each bound that any array has. args alternates arrays and dimensions."""
    pairs = list(zip(args[::2], args[1::2], strict=True))
    axes: dict[Any, set[Chunks]] = {}
    for array, dimensions in pairs:
        for dimension, chunks in zip(dimensions, array.tiles, strict=True):
            axes.setdefault(dimension, set()).add(chunks)
    sizes = {dimension: decode_chunks(unify_tiles(items)) for dimension, items in axes.items()}
    return sizes, [creation.asarray(array, chunks=[sizes[name] for name in names]) for array, names in pairs]


def shuffle_groups(x: Array, indexer: Any, axis: int, chunks: Any) -> Array:
    """Return x with the groups of indexer in order along axis, and each group inside one tile."""
    if chunks not in (None, "auto"):
        raise ValueError(f"chunks must be None or 'auto' for a shuffle, not {chunks!r}")
    positions = np.arange(x.shape[axis])
    groups = [positions[group] for group in indexer]
    bounds = [0]
    for start, stop in pairwise(accumulate(map(len, groups), initial=0)):
        if start > bounds[-1] and stop - bounds[-1] > x.chunksize[axis]:
            bounds.append(start)
    indices = np.concatenate(groups)
    sizes = np.diff([*bounds, len(indices)])
    return creation.asarray(x[(*[slice(None)] * axis, indices)], chunks={axis: sizes})


def reduce_whole_axes(
    arr: Array,
    func: Callable[..., Any],
    combine_func: Any = None,
    aggregate_func: Any = None,
    axis: int | Sequence[int] | None = None,
    dtype: Any = None,
    keepdims: bool = False,
) -> Any:
    """Reduce in one level: each task sees the reduced axes whole."""
    axes = normalize_axis_tuple(range(arr.ndim) if axis is None else axis, arr.ndim)
    kernel = pack_object(partial(_reduce_block, func, aggregate_func or func, axes))
    kept_axes = [index for index in range(arr.ndim) if index not in axes]
    outputs = [(kept_axes, arr.dtype if dtype is None else dtype)]
    (result,) = apply_blockwise("reduction", kernel, [(arr, range(arr.ndim))], outputs)
    return np.expand_dims(result, axes) if keepdims else result


def store_arrays(sources: Any, targets: Any, **options: Any) -> PendingWrite | None:
    if isinstance(sources, Array):
        sources, targets = [sources], [targets]
    regions = options.get("regions") or [None] * len(sources)
    # The copies share their blocks, and keep later assignments out of the file.
    writes = list(map(ArrayWrite, [array.copy() for array in sources], targets, regions))
    write = PendingWrite(partial(write_through_client, writes))
    if not options.get("compute", True):
        return write
    write.compute()
    return None


def _is_default_open_zarr() -> bool:
    """Return whether the caller is an open_zarr that asked for no chunks.

    open_zarr uses the only installed chunk manager by default, even in a program that never connects. Such a
    program must behave as it does without this package.
    """
    return any(
        frame.f_code is xr.open_zarr.__code__
        and frame.f_locals["chunked_array_type"] is None
        and frame.f_locals["chunks"] == {}
        for frame, _ in traceback.walk_stack(None)
    )


def _reduce_block(
    reduce: Callable[..., Any], aggregate: Callable[..., Any], axes: tuple[int, ...], values: NDArray[Any]
) -> Any:
    return aggregate(reduce(values, axis=axes, keepdims=True), axis=axes, keepdims=False)
