"""map_blocks and map_overlap: a user's function applied to each tile."""

import inspect
import operator
import sys
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from types import FunctionType
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import Tiled, make_literal
from reorder.array.core.views import broadcast_expression
from reorder.array.manipulation.joining import pad_expression
from reorder.array.mapping.user_launch import UserCall, launch_user_function
from reorder.driver.frontend.failed_launch import ANCHOR_DTYPE
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import has_source
from reorder.primitives.stage import Axes, AxisMap, Operand, map_tile_ranges
from reorder.primitives.tiling import count_tiles, unify_tiles
from reorder.protocol.grid import (
    Chunks,
    Grid,
    decode_chunks,
    encode_chunks,
    get_bounds,
    get_chunk_counts,
    get_grid_shape,
)

_PAD_MODES = {"reflect": "symmetric", "periodic": "wrap", "nearest": "edge"}


class _Halo(NamedTuple):
    before: int = 0
    after: int = 0
    boundary: Any = None
    """None, a key of _PAD_MODES, or a constant."""


@dataclass(frozen=True)
class _TileFunction:
    """Adapts a user's function to a kernel: inserts the other arguments and trims the halo."""

    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    positions: tuple[int, ...]
    """Where the tiles go in arguments."""
    keywords: tuple[str, ...]
    """Those of block_id and block_info that function accepts."""
    trimmed: tuple[_Halo, ...]
    """One per axis of the result, or empty."""
    result: tuple[Axes, tuple[int, ...]] | None
    """(axes, shape) for block_info. The output of the stage is only a part of it in a pass."""
    unused_operand_count: int
    """The leading tiles that function does not receive. An executor does not copy them."""
    is_stateless_adapter = True
    """As in user_code.purity."""

    def __call__(self, context: TaskContext, *tiles: NDArray[Any]) -> Any:
        arguments = list(self.arguments)
        first_operand = self.unused_operand_count
        for position, tile in zip(self.positions, tiles[first_operand:], strict=True):
            arguments[position] = tile
        output = context.stage.outputs[0]
        keywords: dict[str, Any] = {}
        if "block_id" in self.keywords:
            keywords["block_id"] = _get_tile_index(context, output.axes)
        if self.result is not None:
            keywords["block_info"] = info = {
                position: _describe_tile(context, operand.axes, operand.expression.shape)
                for position, operand in zip(
                    self.positions, context.stage.operands[first_operand:], strict=True
                )
            }
            info[None] = _describe_tile(context, *self.result)  # type: ignore[index]
            info[None].update({"chunk-shape": context.outputs[0].shape, "dtype": output.version.dtype})  # type: ignore[index]
        result = self.function(*arguments, **keywords)
        if result is None:
            raise TypeError(f"the function returned None, but shape={context.outputs[0].shape} was expected")
        return self._trim(context, np.asanyarray(result)) if self.trimmed else result

    def _trim(self, context: TaskContext, result: NDArray[Any]) -> NDArray[Any]:
        if result.ndim != len(self.trimmed):
            raise ValueError(
                f"the function returned shape={result.shape}, but ndim={len(self.trimmed)} was expected"
            )
        slices = []
        tiles = context.stage.loop.tiles
        for (before, after, boundary), axis, length in zip(
            self.trimmed, context.stage.outputs[0].axes, result.shape, strict=True
        ):
            if boundary is None and axis is not None and (before or after):
                bounds, (start, stop) = get_bounds(tiles[axis.loop_axis]), context.tile_ranges[axis.loop_axis]
                before, after = min(before, bounds[start]), min(after, bounds[-1] - bounds[stop])
            slices.append(slice(before, length - after))
        return result[tuple(slices)]


def _get_tile_index(context: TaskContext, axes: Axes) -> tuple[int, ...]:
    return tuple([0 if axis is None else context.tile_ranges[axis.loop_axis][0] for axis in axes])


def _describe_tile(context: TaskContext, axes: Axes, shape: tuple[int, ...]) -> dict[str, Any]:
    tiles = context.stage.loop.tiles
    return {
        "shape": shape,
        "num-chunks": tuple(1 if axis is None else get_chunk_counts(tiles)[axis.loop_axis] for axis in axes),
        "chunk-location": _get_tile_index(context, axes),
        "array-location": list(map_tile_ranges(tiles, context.tile_ranges, axes, shape)),
    }


def _read_signature(function: Callable[..., Any]) -> inspect.Signature:
    """Leave deferred annotations unevaluated, since they may name what does not exist."""
    if sys.version_info >= (3, 14):
        import annotationlib

        return inspect.signature(function, annotation_format=annotationlib.Format.STRING)
    return inspect.signature(function)


def _find_tile_keywords(function: Callable[..., Any]) -> frozenset[str]:
    names: Any
    if type(function) is FunctionType and not hasattr(function, "__wrapped__"):
        code = function.__code__
        names = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    else:
        try:
            names = _read_signature(function).parameters
        except ValueError:
            names = ()
    return frozenset({"block_id", "block_info"}.intersection(names))


def _match_tiles(arrays: Sequence[Array], align: bool) -> tuple[list[Chunks], list[list[AxisMap | None]]]:
    """Return the loop's tiles and each array's axes. Arrays are matched by their trailing axes."""
    ndim = max(array.ndim for array in arrays)
    tiles: list[Chunks] = []
    axes: list[list[AxisMap | None]] = [[] for _ in arrays]
    for axis in range(-ndim, 0):
        members = [(array, maps) for array, maps in zip(arrays, axes, strict=True) if array.ndim >= -axis]
        reference = max(
            (array for array, _ in members), key=lambda a: (a.numblocks[axis] > 1, a.shape[axis] != 1)
        )
        grids = {array.tiles[axis] for array, _ in members if array.shape[axis] == reference.shape[axis]}
        tiles.append(unify_tiles(grids) if align and len(grids) > 1 else reference.tiles[axis])
        for array, maps in members:
            count = array.numblocks[axis]
            if array.shape[axis] == reference.shape[axis] and (
                align or count > 1 or reference.numblocks[axis] == 1
            ):
                maps.append(AxisMap(ndim + axis))
            elif count == 1:
                maps.append(None)
            elif count == reference.numblocks[axis]:
                maps.append(AxisMap(ndim + axis, array.tiles[axis]))
            else:
                raise ValueError(
                    f"arrays of shape={array.shape} and {reference.shape} have incompatible tile counts "
                    f"{array.numblocks} and {reference.numblocks}"
                )
    return tiles, axes


def _plan_output(
    tiles: Grid, dropped: Sequence[int], new_axis: Any, chunks: Any
) -> tuple[tuple[int, ...], Axes]:
    loop_axes: list[int | None] = [axis for axis in range(len(tiles)) if axis not in dropped]
    if new_axis is None and chunks is not None:
        new_axis = range(len(chunks) - len(loop_axes))
    new_axes = [] if new_axis is None else list(new_axis) if np.iterable(new_axis) else [new_axis]
    for axis in sorted(normalize_axis_tuple(new_axes, len(loop_axes) + len(new_axes), "new_axis")):
        loop_axes.insert(axis, None)
    if chunks is not None and len(chunks) != len(loop_axes):
        raise ValueError(f"chunks={chunks} must have one entry for each of the {len(loop_axes)} result axes")
    grid: list[Chunks] = []
    for axis, loop_axis in enumerate(loop_axes):
        default = ((1, 1),) if loop_axis is None else tiles[loop_axis]
        count = count_tiles((default,))
        entry = None if chunks is None else chunks[axis]
        grid.append(
            default
            if entry is None
            else encode_chunks(entry)
            if np.iterable(entry)
            else ((operator.index(entry), count),)
        )
        if count_tiles((grid[-1],)) != count or min(grid[-1])[0] < 0:
            raise ValueError(f"chunks[{axis}]={entry} must be one non-negative size, or {count} of them")
    axes = tuple(
        None if loop_axis is None else AxisMap(loop_axis, None if chunks == tiles[loop_axis] else chunks)
        for loop_axis, chunks in zip(loop_axes, grid, strict=True)
    )
    return get_grid_shape(tuple(grid)), axes


def _trim_axis(tiles: Grid, axis: AxisMap | None, halo: _Halo) -> AxisMap | None:
    """Remove the halo from the sizes that chunks= gives, unless they are those of the input."""
    if axis is None or axis.chunks is None or not (halo.before or halo.after):
        return axis
    sizes, bounds = np.array(decode_chunks(axis.chunks)), np.array(get_bounds(tiles[axis.loop_axis]))
    if halo.boundary is None:
        sizes -= np.minimum(halo.before, bounds[:-1]) + np.minimum(halo.after, bounds[-1] - bounds[1:])
    else:
        sizes -= halo.before + halo.after
    if sizes.min() < 0:
        raise ValueError(f"chunks={decode_chunks(axis.chunks)} must include the halo of depth={halo[:2]}")
    return AxisMap(axis.loop_axis, encode_chunks(sizes.tolist()))


def _make_operand(
    value: Tiled, axes: Sequence[AxisMap | None], halos: Sequence[_Halo], tiles: Grid
) -> Operand:
    expression, maps = value.expression, list(axes)
    for axis, (before, after, boundary) in enumerate(halos):
        if not before and not after:
            continue
        if boundary is not None:
            if (
                not isinstance(boundary, str)
                and value.dtype.kind in "biu"
                and value.dtype.type(boundary) != boundary
            ):
                raise ValueError(f"boundary={boundary!r} cannot be represented in dtype={value.dtype}")
            mode = _PAD_MODES[boundary] if isinstance(boundary, str) else "constant"
            expression = pad_expression(expression, axis, (before, after), mode, (boundary, boundary))
        if (axis_map := maps[axis]) is not None:
            chunks = axis_map.chunks
            if boundary is not None:
                chunks = _extend_ends(chunks or tiles[axis_map.loop_axis], before, after)
            maps[axis] = AxisMap(axis_map.loop_axis, chunks, before, after)
    return Operand(expression, tuple(maps))


def _extend_ends(chunks: Chunks, before: int, after: int) -> Chunks:
    """Add before to the first chunk and after to the last."""
    for extension in (before, after):
        (size, count), *rest = chunks
        chunks = tuple(run for run in [(size + extension, 1), (size, count - 1), *rest] if run[1])[::-1]
    return chunks


def _map_tiles(
    operation: str,
    function: Callable[..., Any],
    arguments: Sequence[Any],
    halos: Sequence[Sequence[_Halo]] | None,
    trim: bool,
    align: bool,
    /,
    dtype: Any = None,
    chunks: Any = None,
    drop_axis: Any = None,
    new_axis: Any = None,
    meta: Any = None,
    name: str | None = None,
    token: str | None = None,
    enforce_ndim: bool = False,
    side_effects: bool = False,
    **kwargs: Any,
) -> Array:
    if not callable(function):
        raise TypeError(f"the first argument of {operation} must be callable, not {type(function).__name__}")
    positions = [position for position, value in enumerate(arguments) if isinstance(value, Array)]
    arrays = [arguments[position] for position in positions]
    if arrays:
        loop_tiles, axes = _match_tiles(arrays, align)
    elif chunks is not None and all(map(np.iterable, chunks)):
        loop_tiles, axes = list(map(encode_chunks, chunks)), []
    else:
        raise ValueError(f"{operation} needs an Array argument, or chunks with the size of every tile")
    dropped = () if drop_axis is None else normalize_axis_tuple(drop_axis, len(loop_tiles), "drop_axis")
    for axis in dropped:
        loop_tiles[axis] = ((get_bounds(loop_tiles[axis])[-1], 1),)
        for maps in axes:
            if (position := axis - len(loop_tiles)) >= -len(maps):
                maps[position] = None
    tiles = tuple(loop_tiles)
    shape, output_axes = _plan_output(tiles, dropped, new_axis, chunks)
    trimmed: list[_Halo] = []
    if halos is not None and trim:
        widest = max(halos, key=len)
        trimmed = [_Halo() if axis is None else widest[axis.loop_axis] for axis in output_axes]
        output_axes = tuple(map(partial(_trim_axis, tiles), output_axes, trimmed))
        shape = tuple(
            get_bounds(axis.chunks)[-1] if axis and axis.chunks else length
            for axis, length in zip(output_axes, shape, strict=True)
        )
    is_padded = halos is not None and any(halo.boundary is not None for halo in halos[0])

    def make_operands(values: Sequence[Tiled]) -> list[Operand]:
        operands = list(map(partial(_make_operand, tiles=tiles), values, axes, halos or [()] * len(values)))
        if is_padded:
            # The first operand determines the block layout and the slices that a fault reports.
            anchor = values[0].expression
            if has_source(anchor):
                anchor = broadcast_expression(make_literal(np.zeros((), ANCHOR_DTYPE)), anchor.shape)
            operands.insert(0, Operand(anchor, tuple(axes[0])))
        return operands

    keywords = _find_tile_keywords(function) - kwargs.keys()
    kernel = partial(function, **kwargs) if kwargs else function
    takes_context = bool(keywords or trimmed or is_padded or len(arrays) < len(arguments))
    if takes_context:
        others = tuple([None if isinstance(value, Array) else value for value in arguments])
        result = (output_axes, shape) if "block_info" in keywords else None
        kernel = _TileFunction(
            kernel, others, tuple(positions), tuple(sorted(keywords)), tuple(trimmed), result, int(is_padded)
        )
    dtype = getattr(meta, "dtype", None) if dtype is None else dtype
    call = UserCall(
        name or operation,
        kernel,
        takes_context,
        side_effects,
        arrays,
        make_operands,
        tiles,
        [(shape, output_axes)],
    )
    return launch_user_function(call, None if dtype is None else [dtype])[0]


def map_blocks(func: Callable[..., Any], *args: Any, **kwargs: Any) -> Array:
    """Call func on each tile of the Arrays in args, and assemble the results.

    Other arguments are passed unchanged. The keywords dtype, chunks, drop_axis, new_axis, meta and name mean
    what they do in dask.array.map_blocks, and func receives block_id or block_info if it declares them. Pass
    side_effects=True if func writes files or has other external effects.
    """
    return _map_tiles("map_blocks", func, args, None, False, False, **kwargs)


def _get_per_axis(value: Any, ndim: int, default: Any) -> list[Any]:
    if isinstance(value, Mapping):
        by_axis = {normalize_axis_index(axis, ndim): entry for axis, entry in value.items()}
        return [by_axis.get(axis, default) for axis in range(ndim)]
    if isinstance(value, tuple):
        if len(value) != ndim:
            raise ValueError(f"{value} must have one entry for each of the {ndim} axes")
        return list(value)
    return [default if value is None else value] * ndim


def _parse_halos(ndim: int, depth: Any, boundary: Any) -> list[_Halo]:
    halos = []
    for widths, kind in zip(_get_per_axis(depth, ndim, 0), _get_per_axis(boundary, ndim, None), strict=True):
        before, after = map(operator.index, widths if isinstance(widths, tuple) else (widths, widths))
        if min(before, after) < 0:
            raise ValueError(f"depth={depth} must not be negative")
        if isinstance(kind, str) and kind != "none" and kind not in _PAD_MODES:
            raise ValueError(
                f"boundary must be 'none', a constant or one of {list(_PAD_MODES)}, not {kind!r}"
            )
        halos.append(_Halo(before, after, None if kind == "none" or not (before or after) else kind))
    return halos


def map_overlap(
    func: Callable[..., Any],
    *args: Any,
    depth: Any = None,
    boundary: Any = None,
    trim: bool = True,
    align_arrays: bool = True,
    allow_rechunk: bool = True,
    **kwargs: Any,
) -> Array:
    """Like map_blocks, with each tile extended by depth elements of its neighbors.

    The arguments mean what they do in dask.array.map_overlap. With trim=False, func removes the halo itself.
    depth may exceed the size of a tile.
    """
    arrays = [value for value in args if isinstance(value, Array)]
    if not arrays:
        raise TypeError("map_overlap needs at least one Array argument")
    depths, boundaries = (
        value if isinstance(value, list) else [value] * len(arrays) for value in (depth, boundary)
    )
    if not len(arrays) == len(depths) == len(boundaries):
        raise ValueError(
            f"a list for depth or boundary must have one entry for each of the {len(arrays)} arrays"
        )
    halos = list(map(_parse_halos, (array.ndim for array in arrays), depths, boundaries))
    return _map_tiles("map_overlap", func, args, halos, trim, align_arrays, **kwargs)


@implements("Array.map_blocks")
def _map_blocks_method(array: Array, func: Callable[..., Any], *args: Any, **kwargs: Any) -> Array:
    return map_blocks(func, array, *args, **kwargs)


@implements("Array.map_overlap")
def _map_overlap_method(
    array: Array, func: Callable[..., Any], depth: Any, boundary: Any = None, trim: bool = True, **kwargs: Any
) -> Array:
    return map_overlap(func, array, depth=depth, boundary=boundary, trim=trim, **kwargs)
