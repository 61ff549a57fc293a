"""Creation functions. Those that take a shape or values also accept chunks=, as in reorder.asarray."""

from typing import Any

import numpy as np

from reorder.array.core import creation
from reorder.array_api.array_object import (
    Array,
    DType,
    Scalar,
    call_native,
    check_device,
    compute_array,
)

Shape = int | tuple[int, ...]


def asarray(
    obj: Any,
    /,
    *,
    dtype: DType = None,
    device: str | None = None,
    copy: bool | None = None,
    chunks: Any = None,
) -> Array:
    """Convert obj. A reorder.Array is wrapped without a copy, and any other object is uploaded."""
    check_device(device)
    return compute_array(creation.asarray, obj, dtype, chunks=chunks, copy=copy)


def from_dlpack(x: Any, /, *, device: str | None = None, copy: bool | None = None) -> Array:
    if isinstance(x, Array):
        return asarray(x, device=device, copy=copy)
    if copy is False:
        raise BufferError("copy=False is impossible: importing an array copies it to the nodes")
    return asarray(np.from_dlpack(x), device=device)


def arange(
    start: float,
    /,
    stop: float | None = None,
    step: float = 1,
    *,
    dtype: DType = None,
    device: str | None = None,
    chunks: Any = None,
) -> Array:
    check_device(device)
    bounds = (0, start) if stop is None else (start, stop)
    return compute_array(creation.arange, *bounds, step, dtype=dtype, chunks=chunks)


def linspace(
    start: complex,
    stop: complex,
    /,
    num: int,
    *,
    endpoint: bool = True,
    dtype: DType = None,
    device: str | None = None,
    chunks: Any = None,
) -> Array:
    check_device(device)
    return compute_array(creation.linspace, start, stop, num, endpoint=endpoint, dtype=dtype, chunks=chunks)


def eye(
    n_rows: int,
    n_cols: int | None = None,
    /,
    *,
    k: int = 0,
    dtype: DType = None,
    device: str | None = None,
    chunks: Any = None,
) -> Array:
    check_device(device)
    return compute_array(creation.eye, n_rows, n_cols, k, dtype=np.dtype(dtype), chunks=chunks)


def empty(shape: Shape, *, dtype: DType = None, device: str | None = None, chunks: Any = None) -> Array:
    check_device(device)
    return compute_array(creation.empty, shape, dtype=np.dtype(dtype), chunks=chunks)


def zeros(shape: Shape, *, dtype: DType = None, device: str | None = None, chunks: Any = None) -> Array:
    check_device(device)
    return compute_array(creation.zeros, shape, dtype=np.dtype(dtype), chunks=chunks)


def ones(shape: Shape, *, dtype: DType = None, device: str | None = None, chunks: Any = None) -> Array:
    check_device(device)
    return compute_array(creation.ones, shape, dtype=np.dtype(dtype), chunks=chunks)


def full(
    shape: Shape, fill_value: Scalar, *, dtype: DType = None, device: str | None = None, chunks: Any = None
) -> Array:
    check_device(device)
    return compute_array(creation.full, shape, fill_value, dtype=dtype, chunks=chunks)


def empty_like(x: Array, /, *, dtype: DType = None, device: str | None = None) -> Array:
    check_device(device)
    return compute_array(np.empty_like, x, dtype=dtype)


def zeros_like(x: Array, /, *, dtype: DType = None, device: str | None = None) -> Array:
    check_device(device)
    return compute_array(np.zeros_like, x, dtype=dtype)


def ones_like(x: Array, /, *, dtype: DType = None, device: str | None = None) -> Array:
    check_device(device)
    return compute_array(np.ones_like, x, dtype=dtype)


def full_like(x: Array, /, fill_value: Scalar, *, dtype: DType = None, device: str | None = None) -> Array:
    check_device(device)
    return compute_array(np.full_like, x, fill_value, dtype=dtype)


def meshgrid(*arrays: Array, indexing: str = "xy") -> tuple[Array, ...]:
    return tuple(call_native(np.meshgrid, *arrays, indexing=indexing))


def tril(x: Array, /, *, k: int = 0) -> Array:
    return compute_array(np.tril, x, k)


def triu(x: Array, /, *, k: int = 0) -> Array:
    return compute_array(np.triu, x, k)
