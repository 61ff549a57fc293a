"""Functions that create arrays."""

import operator
from math import ceil
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.bypassing_reads import record_selection
from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.dispatch import implements
from reorder.array.core.lazy_results import add_or_defer_stage
from reorder.array.core.lowering import (
    convert_input,
    copy_expression,
    create_array,
    find_session,
    load_input,
    pack_kernel,
    store_expression,
    upload_array,
)
from reorder.array.core.views import Shape, broadcast_expression
from reorder.driver.frontend.session import Session, get_session
from reorder.driver.launch import OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import Stored
from reorder.primitives.payload import Payload
from reorder.primitives.stage import make_identity_axes
from reorder.protocol.grid import Grid


def normalize_shape(shape: Any) -> Shape:
    lengths = tuple(map(operator.index, shape)) if np.iterable(shape) else (operator.index(shape),)
    if any(length < 0 for length in lengths):
        raise ValueError(f"negative dimensions are not allowed: shape={lengths}")
    return lengths


def apply_order(array: Array, order: str | None) -> Array:
    """Return the new array with the element order of order, which decides what reshape and ravel return."""
    if order is not None and order.upper() not in "CFAK":
        raise ValueError(f"order must be one of 'C', 'F', 'A' or 'K', not {order!r}")
    return copy_array(array.T).T if order in ("F", "f") and array.ndim > 1 else array


def asarray(values: Any, dtype: Any = None, *, chunks: Any = None, copy: bool | None = None) -> Array:
    """Return values as an Array. Anything but an Array is copied to the cluster."""
    source = convert_input(_read_indexable(values), dtype)
    if not isinstance(source, Array):
        if copy is False:
            raise ValueError(f"a {type(values).__name__} cannot be converted to an Array with copy=False")
        return upload_array(
            get_session(), "asarray", source, normalize_chunks(chunks, source.shape, source.dtype)
        )
    result: Array = source if dtype is None else source.astype(dtype, copy=False)
    if (
        chunks is not None
        and normalize_chunks(chunks, result.shape, result.dtype, result.tiles) != result.tiles
    ):
        result = result.rechunk(chunks)
    if copy is False and result is not values:
        raise ValueError(f"dtype={dtype} and chunks={chunks} require a copy, but copy=False")
    return copy_array(result) if copy and result is values else result


def _read_indexable(values: Any) -> Any:
    """Read a reader that has only shape, dtype and indexing. NumPy would make it one Python object."""
    if hasattr(values, "__array__") or not all(
        hasattr(values, name) for name in ("shape", "dtype", "__getitem__")
    ):
        return values
    return values[(slice(None),) * len(values.shape)]


@implements(np.copy)
def copy_array(a: Array, order: str = "K", subok: bool = False) -> Array:
    """Return a copy, which shares the blocks of a until either is written."""
    with a.session.begin_launch("copy") as launch:
        result = copy_expression(launch, a.get_expression(), a.tiles)
        record_selection(launch, a, lambda expression: expression)
    return apply_order(result, order)


def detach_selection(view: Array) -> Array:
    """Return view, or a copy if it selects from a variable that xarray opened, as in xarray and in Dask."""
    if not (view.is_opened_variable and view.writeable):
        return view
    result = copy_array(view)
    result.is_opened_variable = True
    return result


@implements("Array.persist")
def persist(array: Array) -> Array:
    """Return a committed copy on the nodes: files are read and lazy results are evaluated."""
    with array.session.begin_launch("persist") as launch:
        expression = array.get_expression()
        if type(expression) is not Stored:
            expression = store_expression(launch, expression, array.tiles)
        result = create_array(launch, expression, array.tiles)
    # Until the commit, recovery would read the files again, also for an array that was stored already.
    array.session.commit()
    return result


def _fill_array(session: Session, operation: str, shape: Shape, value: Any, tiles: Grid) -> Array:
    with session.begin_launch(operation) as launch:
        return copy_expression(
            launch, broadcast_expression(load_input(launch, value).expression, shape), tiles
        )


def _convert_fill_value(fill_value: Any, dtype: Any) -> Any:
    value = convert_input(fill_value)
    if isinstance(value, Array):
        return value if dtype is None else value.astype(dtype, copy=False)
    return np.full(value.shape, fill_value, dtype)


def full(shape: Any, fill_value: Any, dtype: Any = None, order: str = "C", *, chunks: Any = None) -> Array:
    """Return a constant array. It takes no memory until it is written."""
    shape, value = normalize_shape(shape), _convert_fill_value(fill_value, dtype)
    tiles = normalize_chunks(chunks, shape, value.dtype)
    return apply_order(_fill_array(find_session([value]), "full", shape, value, tiles), order)


def zeros(shape: Any, dtype: Any = float, order: str = "C", *, chunks: Any = None) -> Array:
    """Return an array of zeros. It takes no memory until it is written."""
    return full(shape, np.zeros((), dtype), None, order, chunks=chunks)


def ones(shape: Any, dtype: Any = float, order: str = "C", *, chunks: Any = None) -> Array:
    """Return an array of ones. It takes no memory until it is written."""
    return full(shape, np.ones((), dtype), None, order, chunks=chunks)


def empty(shape: Any, dtype: Any = float, order: str = "C", *, chunks: Any = None) -> Array:
    """Return an array of unspecified values. It takes no memory until it is written."""
    return zeros(shape, dtype, order, chunks=chunks)


@implements(np.full_like)
def full_like(
    a: Any,
    fill_value: Any,
    dtype: Any = None,
    order: str = "K",
    subok: bool = True,
    shape: Any = None,
    *,
    device: Any = None,
    chunks: Any = None,
) -> Array:
    """Return a constant array with the shape, dtype and chunks of a."""
    np.empty(0, device=device)  # NumPy checks the argument.
    a = convert_input(a)
    shape = a.shape if shape is None else normalize_shape(shape)
    value = _convert_fill_value(fill_value, a.dtype if dtype is None else dtype)
    previous = a.tiles if isinstance(a, Array) and shape == a.shape else None
    tiles = (
        previous if chunks is None and previous else normalize_chunks(chunks, shape, value.dtype, previous)
    )
    return apply_order(_fill_array(find_session([a, value]), "full_like", shape, value, tiles), order)


@implements(np.zeros_like, np.empty_like)
def zeros_like(a: Any, dtype: Any = None, *args: Any, **options: Any) -> Array:
    """Return zeros with the shape, dtype and chunks of a."""
    value = np.zeros((), convert_input(a).dtype if dtype is None else dtype)
    return full_like(a, value, value.dtype, *args, **options)


@implements(np.ones_like)
def ones_like(a: Any, dtype: Any = None, *args: Any, **options: Any) -> Array:
    """Return ones with the shape, dtype and chunks of a."""
    value = np.ones((), convert_input(a).dtype if dtype is None else dtype)
    return full_like(a, value, value.dtype, *args, **options)


empty_like = zeros_like


def generate_array(operation: str, kernel: Payload, shape: Shape, dtype: np.dtype[Any], chunks: Any) -> Array:
    """Launch kernel(context), which cannot raise, on each block of a new array."""
    tiles = normalize_chunks(chunks, shape, dtype)
    with get_session().begin_launch(operation) as launch:
        output = OutputSpec(shape, dtype, make_identity_axes(len(shape)))
        (result,) = add_or_defer_stage(launch, kernel, tiles, (), [output])
        return create_array(launch, result, tiles)


def arange(start: Any, stop: Any = None, step: Any = None, dtype: Any = None, *, chunks: Any = None) -> Array:
    """Return evenly spaced values in [start, stop)."""
    if stop is None:
        start, stop = 0, start
    start, stop, step = (
        value.compute()[()] if isinstance(value, Array) else value for value in (start, stop, step)
    )
    bounds = [np.asarray(value) for value in (start, stop, 1 if step is None else step)]
    if any(value.dtype.kind not in "iuf" for value in bounds) or np.dtype(dtype).kind not in "iuf":
        return asarray(np.arange(start, stop, step, dtype=dtype), chunks=chunks)
    step = 1 if step is None else step
    dtype = np.result_type(np.intp, *bounds) if dtype is None else np.dtype(dtype)
    # NumPy computes the length and the second value in the precision of the arguments.
    if not np.isfinite(quotient := (stop - start) / step):
        raise ValueError(f"arange cannot compute a length for start={start}, stop={stop}, step={step}")
    length = max(0, ceil(quotient))
    if length < 3:
        return asarray(np.arange(start, stop, step, dtype=dtype), chunks=chunks)
    kernel = pack_kernel(_fill_range, np.array([start, start + step], dtype))
    return generate_array("arange", kernel, (length,), dtype, chunks)


def _fill_range(first_values: NDArray[Any], context: TaskContext) -> NDArray[Any]:
    """NumPy derives the step from the first two values, after casting them."""
    ((start, stop),) = context.region
    first_values = first_values.astype(np.float32) if first_values.dtype == np.float16 else first_values
    values: NDArray[Any] = np.arange(start, stop).astype(first_values.dtype, copy=False)
    values *= np.diff(first_values)
    values += first_values[0]
    values[: max(0, 2 - start)] = first_values[start:stop]
    return values


def linspace(
    start: Any,
    stop: Any,
    num: int = 50,
    endpoint: bool = True,
    retstep: bool = False,
    dtype: Any = None,
    *,
    chunks: Any = None,
) -> Any:
    """Return num evenly spaced values from the scalar start to the scalar stop."""
    start, stop = (value.compute() if isinstance(value, Array) else value for value in (start, stop))
    if np.ndim(start) or np.ndim(stop) or operator.index(num) < 3:
        values, step = np.linspace(start, stop, num, endpoint, retstep=True, dtype=dtype)
        result = asarray(values, chunks=chunks)
    else:
        limits = np.linspace(start, stop, 2)
        limits[0] = start
        divisor = num - 1 if endpoint else num
        step = (limits[1] - limits[0]) / divisor
        dtype = limits.dtype if dtype is None else np.dtype(dtype)
        result = generate_array(
            "linspace", pack_kernel(_fill_interval, limits, divisor), (num,), dtype, chunks
        )
    return (result, step) if retstep else result


def _fill_interval(limits: NDArray[Any], divisor: int, context: TaskContext) -> None:
    ((start, stop),) = context.region
    values = np.arange(start, stop).astype(limits.dtype)
    width = limits[1] - limits[0]
    values = (values * (width / divisor) if width / divisor else values / divisor * width) + limits[0]
    if stop > divisor:
        values[-1] = limits[1]
    (output,) = context.outputs
    output[...] = np.floor(values) if output.dtype.kind in "iu" else values


def eye(N: int, M: int | None = None, k: int = 0, dtype: Any = float, *, chunks: Any = None) -> Array:
    """Return a matrix with ones on diagonal k and zeros elsewhere."""
    shape = normalize_shape((N, N if M is None else M))
    return generate_array(
        "eye", pack_kernel(_fill_diagonal, operator.index(k)), shape, np.dtype(dtype), chunks
    )


def _fill_diagonal(diagonal: int, context: TaskContext) -> NDArray[Any]:
    (row, _), (column, _) = context.region
    (output,) = context.outputs
    return np.eye(output.shape[0], output.shape[1], k=diagonal + row - column, dtype=output.dtype)
