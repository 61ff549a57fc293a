"""Translates a call of a dask.array function into the call of its equivalent for Arrays."""

import inspect
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import xarray as xr

import reorder
from reorder.array.core.array import Array
from reorder.array.mapping.blocks import map_blocks
from reorder.xarray.compat.patching import Original
from reorder.xarray.foreign_operands import compute_foreign_operands, list_operands
from reorder.xarray.interop.zarr_writes import write_like_dask
from reorder.xarray.objects import is_distributed

_GRAPH_OPTIONS = {
    "allow_unknown_chunksizes",
    "inline_array",
    "internal_method",
    "limit",
    "merge_chunks",
    "name",
    "split_every",
    "token",
}
"""They shape Dask's graph or choose its algorithm, and have no effect on an exact result."""


def call_equivalent(
    namespaces: Sequence[Any], name: str, original: Original, /, *args: Any, **options: Any
) -> Any:
    """Replace a function of dask.array. For an Array, call the function of that name in one of namespaces."""
    operands = [
        item.data if isinstance(item, xr.DataArray) and is_distributed(item.variable) else item
        for item in args
    ]
    if not any(type(value) is Array for value in list_operands([operands, list(options.values())])):
        return original(*args, **options)
    function = _ADAPTERS.get(name) or next(
        (getattr(item, name) for item in namespaces if hasattr(item, name)), None
    )
    if function is None:
        raise NotImplementedError(f"dask.array's {name} has no equivalent for a reorder.Array")
    operands, options = _name_arguments(original, function, compute_foreign_operands(operands), options)
    if "cum" in name:
        options.pop("method", None)
    return function(*operands, **options)


def _name_arguments(
    original: Original, function: Callable[..., Any], args: list[Any], options: dict[str, Any]
) -> tuple[list[Any], dict[str, Any]]:
    """Pass Dask's optional arguments by name, with its defaults: NumPy's order and defaults can differ."""
    parameters = list(inspect.signature(original).parameters.values())
    optional = {item.name: item.default for item in parameters[1:] if item.default is not item.empty}
    accepted = inspect.signature(function).parameters
    if not any(item.kind is item.VAR_POSITIONAL for item in parameters):
        inspect.signature(original).bind(*args, **options)
        unnamed_count = max(
            sum(item.name not in optional and item.kind is not item.VAR_KEYWORD for item in parameters),
            sum(item.kind is item.POSITIONAL_ONLY for item in accepted.values()),
        )
        named = {item.name: value for item, value in zip(parameters, args, strict=False)}
        args, options = args[:unnamed_count], dict(list(named.items())[unnamed_count:]) | options
    defaults = {
        key: value
        for key, value in optional.items()
        if key in accepted and accepted[key].kind is not inspect.Parameter.POSITIONAL_ONLY
    }
    return args, {
        key: value
        for key, value in {**defaults, **options}.items()
        if key not in optional
        or (key not in _GRAPH_OPTIONS and not (value is None and optional[key] is None))
    }


def _apply_blockwise(
    func: Callable[..., Any],
    out_ind: Sequence[Any],
    *args: Any,
    new_axes: Mapping[Any, int] | None = None,
    adjust_chunks: Mapping[Any, Any] | None = None,
    **options: Any,
) -> Array:
    """dask.array.blockwise, for operands whose indices are those of the result without new_axes."""
    new_axes, adjust_chunks = new_axes or {}, adjust_chunks or {}
    shared = [label for label in out_ind if label not in new_axes]
    pairs = list(zip(args[::2], args[1::2], strict=True))
    if any(indices is not None and list(indices) != shared for _, indices in pairs):
        raise NotImplementedError(f"blockwise of a reorder.Array needs the indices {shared} on every operand")
    first = next(value for value, _ in pairs if type(value) is Array)
    operands = [
        value if indices is None else reorder.asarray(value, chunks=first.chunks) for value, indices in pairs
    ]
    chunks = {
        **dict(zip(shared, first.chunks, strict=True)),
        **{label: (size,) for label, size in new_axes.items()},
    }
    for label, change in adjust_chunks.items():
        sizes = (
            map(change, chunks[label])
            if callable(change)
            else np.broadcast_to(change, len(chunks[label])).tolist()
        )
        chunks[label] = tuple(sizes)
    options = {
        key: _gather_arrays(value)
        for key, value in options.items()
        if key not in ("align_arrays", "concatenate", "token")
    }
    new_axis = [axis for axis, label in enumerate(out_ind) if label in new_axes]
    return map_blocks(
        func, *operands, chunks=tuple(map(chunks.get, out_ind)), new_axis=new_axis or None, **options
    )


def _gather_arrays(value: Any) -> Any:
    if type(value) in (list, tuple):
        return type(value)(map(_gather_arrays, value))
    return value.compute() if type(value) is Array else value


def _convert_array(array: Array, chunks: Any = None, **graph_options: Any) -> Array:
    return reorder.asarray(array, chunks=chunks)


def _broadcast_array(array: Array, shape: Any, chunks: Any = None, meta: Any = None) -> Array:
    return reorder.asarray(np.broadcast_to(array, shape), chunks=chunks)


def _find_missing(array: Array) -> Any:
    return xr.Variable(list(map(str, range(array.ndim))), array).isnull().data


def _view_windows(array: Array, window_shape: Any, axis: Any = None, automatic_rechunk: bool = True) -> Any:
    return np.lib.stride_tricks.sliding_window_view(array, window_shape, axis)


def _compute_cholesky(array: Array, lower: bool = False) -> Any:
    return np.linalg.cholesky(array, upper=not lower)


def _compute_svd(array: Array, coerce_signs: bool = True, full_matrices: bool = False) -> Any:
    """With coerce_signs, each right singular vector has a sum that is not negative."""
    left, values, right = np.linalg.svd(array, full_matrices)
    if not coerce_signs or full_matrices:
        return left, values, right
    signs = np.where(right.sum(axis=-1).real >= 0, 1, -1).astype(right.dtype)
    return left * signs[..., None, :], values, right * signs[..., None]


_ADAPTERS: dict[str, Callable[..., Any]] = {
    "asanyarray": reorder.asarray,
    "blockwise": _apply_blockwise,
    "array": lambda array, dtype=None: reorder.asarray(array, dtype).copy(),
    "broadcast_to": _broadcast_array,
    "isnull": _find_missing,
    "notnull": lambda array: ~_find_missing(array),
    "solve": lambda matrix, values, sym_pos=None, assume_a="gen": np.linalg.solve(matrix, values),
    "sliding_window_view": _view_windows,
    "cholesky": _compute_cholesky,
    "svd": _compute_svd,
    "from_array": _convert_array,
    "rechunk": Array.rechunk,
    "to_zarr": write_like_dask,
}
