"""NumPy functions that find, select or replace elements, expressed as indexing."""

from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.creation import asarray, empty
from reorder.array.core.dispatch import implements
from reorder.array.core.lazy_results import add_or_defer_stage
from reorder.array.core.lowering import convert_input, create_array, pack_cached, pack_kernel
from reorder.array.elementwise.functions import apply_elementwise, store_output
from reorder.array.indexing.masks import count_selected
from reorder.driver.launch import OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.stage import Operand, make_identity_axes
from reorder.primitives.strips import CALL_STRIP_ELEMENTS
from reorder.primitives.tiling import merge_runs


def _find_block_nonzero(shape: tuple[int, ...], context: TaskContext, mask: NDArray[np.bool_]) -> None:
    count = 0
    for start in range(0, len(mask), CALL_STRIP_ELEMENTS):
        indices = np.flatnonzero(mask[start : start + CALL_STRIP_ELEMENTS]) + (context.region[0][0] + start)
        rows = np.unravel_index(indices, shape) if len(shape) > 1 else [indices]
        for output, row in zip(context.outputs, rows, strict=True):
            output[count : count + len(row)] = row
        count += len(indices)


def _find_nonzero(array: Array, shape: tuple[int, ...]) -> tuple[Array, ...]:
    """Return the indices of the nonzero elements of array.reshape(shape)."""
    if not array.size:
        return tuple(empty(0, np.intp) for _ in shape)
    mask = array.astype(bool, copy=False).reshape(-1)
    tiles, counts, result_shape, axes = count_selected(mask, 0, mask)
    with mask.session.begin_launch("nonzero") as launch:
        operands = [Operand(mask.get_expression(), make_identity_axes(1))]
        outputs = [OutputSpec(result_shape, np.dtype(np.intp), axes)] * len(shape)
        results = add_or_defer_stage(
            launch, pack_cached(_find_block_nonzero, shape), tiles, operands, outputs
        )
        return tuple(create_array(launch, result, (merge_runs(counts),)) for result in results)


@implements(np.nonzero)
def find_nonzero(a: Array) -> tuple[Array, ...]:
    if not a.ndim:
        raise ValueError("nonzero is not defined for an array of ndim=0; use atleast_1d")
    return _find_nonzero(a, a.shape)


@implements(np.flatnonzero)
def find_flat_nonzero(a: Array) -> Array:
    return _find_nonzero(a, (a.size,))[0]


@implements(np.argwhere)
def find_nonzero_points(a: Array) -> Any:
    return np.stack(find_nonzero(a), axis=1) if a.ndim else empty((int(bool(a)), 0), np.intp)


def _unravel_axis(shape: tuple[int, ...], order: Any, axis: int, indices: Any) -> Any:
    return np.unravel_index(np.ravel(indices), shape, order)[axis].reshape(np.shape(indices))


@implements(np.unravel_index)
def unravel_index(indices: Array, shape: Any, order: str = "C") -> tuple[Array, ...]:
    lengths = tuple(np.atleast_1d(shape).tolist())
    if not lengths:
        return np.unravel_index(indices.compute(), ())  # type: ignore[return-value]
    np.unravel_index(np.empty(0, indices.dtype), lengths, order)  # type: ignore[call-overload]
    kernels = (pack_cached(_unravel_axis, lengths, order, axis) for axis in range(len(lengths)))
    return tuple(
        apply_elementwise("unravel_index", kernel, [indices], np.dtype(np.intp)) for kernel in kernels
    )


def _ravel_points(*indices: Any, **options: Any) -> Any:
    return np.ravel_multi_index(indices, **options)


@implements(np.ravel_multi_index)
def ravel_multi_index(multi_index: Any, dims: Any, mode: Any = "raise", order: str = "C") -> Array:
    indices = list(map(convert_input, multi_index))
    options = {"dims": tuple(np.atleast_1d(dims).tolist()), "mode": mode, "order": order}
    _ravel_points(*[np.empty(0, index.dtype) for index in indices], **options)
    fallible = "raise" in np.atleast_1d(mode) or 0 in options["dims"]
    return apply_elementwise(
        "ravel_multi_index",
        pack_kernel(_ravel_points, **options),
        indices,
        np.dtype(np.intp),
        fallible=fallible,
    )


@implements(np.compress)
def compress(condition: Any, a: Any, axis: int | None = None, out: Any = None) -> Array:
    array, mask = asarray(a), convert_input(condition).astype(bool, copy=False)
    if mask.ndim != 1:
        raise ValueError(f"condition must be one-dimensional, but has shape={mask.shape}")
    if axis is None:
        array, axis = array.reshape(-1), 0
    prefix = (slice(None),) * normalize_axis_index(axis, array.ndim)
    if len(mask) > array.shape[axis] and mask[array.shape[axis] :].any():
        raise IndexError(f"condition selects an index beyond length={array.shape[axis]} of axis={axis}")
    return store_output(array[(*prefix, slice(len(mask)))][(*prefix, mask[: array.shape[axis]])], out)


@implements(np.extract)
def extract(condition: Any, arr: Any) -> Array:
    return compress(convert_input(condition).reshape(-1), arr)


@implements(np.delete)
def delete(arr: Any, obj: Any, axis: int | None = None) -> Any:
    array = asarray(arr).reshape(-1) if axis is None else asarray(arr)
    axis = normalize_axis_index(axis or 0, array.ndim)
    removed = obj.compute() if isinstance(obj, Array) else obj
    return np.take(array, np.delete(np.arange(array.shape[axis]), removed), axis)


@implements(np.putmask)
def put_masked(a: Array, /, mask: Any, values: Any) -> None:
    if np.size(values) not in (1, a.size):
        raise ValueError(f"values must have size 1 or size={a.size}, but has shape={np.shape(values)}")
    source = convert_input(values, a.dtype).reshape(a.shape if np.size(values) == a.size else ())
    np.copyto(a, source, "safe", convert_input(mask).reshape(a.shape).astype(bool, copy=False))  # type: ignore[arg-type]


@implements(np.ptp)
def compute_range(a: Array, axis: Any = None, out: Any = None, keepdims: bool = False) -> Array:
    return store_output(a.max(axis, keepdims=keepdims) - a.min(axis, keepdims=keepdims), out)
