"""Launches NumPy functions that need some axes whole, and bounds the size of their tasks."""

from collections.abc import Collection, Sequence
from math import prod
from typing import Any

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise, apply_core_function
from reorder.array.core.lowering import Input, find_session
from reorder.driver.frontend.session import Session
from reorder.primitives.payload import Payload


def check_task_size(session: Session, operation: str, nbytes: int) -> None:
    """Reject an operation that would collect more data in one task than an executor or a gather may hold."""
    if nbytes > (limit := session.cluster_shape.executor_bytes // 2):
        raise MemoryError(
            f"{operation} needs {nbytes} bytes in a single task, because it cannot split its core axes; "
            f"memory_limit allows a task {limit}. Select or reduce first, or raise memory_limit"
        )
    if nbytes > session.max_gather_bytes:
        raise MemoryError(
            f"{operation} needs {nbytes} bytes in a single task, because it cannot split its core axes; that "
            f"is above max_gather_bytes={session.max_gather_bytes}. Select or reduce first, or raise "
            "client.max_gather_bytes if one node has enough memory"
        )


def fits_in_task(session: Session, nbytes: int) -> bool:
    """Return whether check_task_size accepts nbytes."""
    return nbytes <= min(session.cluster_shape.executor_bytes // 2, session.max_gather_bytes)


def is_long_axis(array: Array, length: int) -> bool:
    """Return whether length elements of array are too many for one block."""
    return length > array.session.cluster_shape.max_block_elements and not array.dtype.hasobject


def apply_to_trailing_axes(
    operation: str,
    kernel: Payload,
    inputs: Sequence[tuple[Input, int]],
    outputs: Sequence[tuple[tuple[int, ...], np.dtype[Any]]],
    *,
    fallible: bool = True,
) -> list[Array]:
    """Call apply_core_function after checking the size of the core axes."""
    cores = [(value.shape[value.ndim - core_ndim :], value.dtype) for value, core_ndim in inputs]
    nbytes = max(prod(shape) * dtype.itemsize for shape, dtype in (*cores, *outputs))
    check_task_size(find_session(value for value, _ in inputs), operation, nbytes)
    return apply_core_function(operation, kernel, inputs, outputs, fallible=fallible)


def apply_to_axes(
    operation: str,
    kernel: Payload,
    array: Array,
    axes: Collection[int],
    shape: Sequence[int],
    dtype: np.dtype[Any],
    *,
    fallible: bool = True,
) -> Array:
    """Launch kernel on blocks that span axes. The result has shape, which may differ from array's on axes."""
    nbytes = max(
        prod(array.shape[axis] for axis in axes) * array.itemsize,
        prod(shape[axis] for axis in axes) * dtype.itemsize,
    )
    check_task_size(array.session, operation, nbytes)
    labels = range(array.ndim)
    sizes = {axis: shape[axis] for axis in axes}
    return apply_blockwise(
        operation, kernel, [(array, labels)], [(labels, dtype)], fallible=fallible, whole=axes, sizes=sizes
    )[0]
