"""Elementwise functions, with NumPy's broadcasting and type promotion."""

import warnings
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.creation import apply_order, zeros_like
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import (
    Input,
    call_on_driver,
    check_unstored,
    convert_input,
    create_array,
    defer_expression,
    evaluate_array,
    find_session,
    load_input,
    pack_cached,
    pack_kernel,
)
from reorder.array.core.redistribution import get_policy, plan_blocks, store_tiles
from reorder.array.core.safety import are_numeric, is_safe_cast
from reorder.array.core.views import ComponentView, Shape, broadcast_shapes
from reorder.array.core.writing import cast_expression, check_writeable, write_deferred, write_expression
from reorder.driver.launch import Launch
from reorder.primitives.buffers import choose_read_tiles
from reorder.primitives.expressions import (
    Expression,
    Literal,
    Stored,
    get_read_grid,
    has_source,
    make_map,
)
from reorder.primitives.payload import Payload, pack_importable
from reorder.primitives.tiling import count_tiles, make_single_tile
from reorder.protocol.grid import Grid
from reorder.protocol.version import encode_dtype

WEAK_SCALAR_TYPES = (int, float, complex)
"""Python scalars, which take the precision of the other operands."""

_WEAK_DTYPE_CODES = {scalar_type: np.dtype(scalar_type).str for scalar_type in WEAK_SCALAR_TYPES}


def convert_operand(value: Any) -> Any:
    """Like convert_input, but keep a Python scalar as it is."""
    if type(value) is Array or type(value) in WEAK_SCALAR_TYPES:
        return value
    if isinstance(value, np.matrix):
        raise TypeError("np.matrix is not supported, because its * is a matrix product; use np.asarray on it")
    return convert_input(value)


def convert_mask(where: Any) -> Input:
    """Return a where= argument. As in NumPy, an array must be Boolean already, and a list is converted."""
    mask = convert_input(where, None if isinstance(where, np.ndarray) else bool)
    check_cast(mask.dtype, np.dtype(bool), "safe")
    return mask


def make_probe(operand: Any) -> Any:
    """Return a Python scalar as it is, and for an array one of its dtype without elements."""
    return operand if type(operand) in WEAK_SCALAR_TYPES else np.empty(0, operand.dtype)


def choose_tiles(operands: Sequence[Any], shape: Shape) -> Grid:
    """Tile each axis like the largest Array that spans it, preferring a file and then a stored one."""
    arrays = [value for value in operands if isinstance(value, Array)]
    if len(arrays) > 1 and (
        arrays[0].shape != shape or any(array.tiles != arrays[0].tiles for array in arrays[1:])
    ):
        arrays.sort(
            key=lambda array: (
                array.size,
                has_source(array.get_expression()),
                type(array.get_expression()) is Stored,
                count_tiles(array.tiles) > 1,
            ),
            reverse=True,
        )
    if arrays and arrays[0].shape == shape:
        return arrays[0].tiles
    tiles = list(make_single_tile(shape))
    for array in reversed(arrays):
        for axis in range(-array.ndim, 0):
            if array.shape[axis] == shape[axis]:
                tiles[axis] = array.tiles[axis]
    return tuple(tiles)


def load_operand(launch: Launch, value: Any, shape: Shape, tiles: Grid) -> Expression:
    if isinstance(value, Array):
        return value.get_expression()
    if type(value) in WEAK_SCALAR_TYPES:
        return Literal((), _WEAK_DTYPE_CODES[type(value)], pack_importable(value))
    return load_input(launch, value, tiles if value.shape == shape else None).expression


def apply_elementwise(
    operation: str,
    function: Payload,
    operands: Sequence[Any],
    dtype: np.dtype[Any],
    *,
    fallible: bool = True,
    out: Array | None = None,
) -> Array:
    """Launch function(*operands) on any broadcastable operands, and cast its result to dtype.

    function is called on arbitrary pieces, and receives Python scalars as they are.
    """
    values = []
    shapes = []
    on_driver = dtype.hasobject
    for operand in operands:
        values.append(value := convert_operand(operand))
        if type(value) not in WEAK_SCALAR_TYPES:
            shapes.append(value.shape)
            on_driver |= value.dtype.hasobject
    shape = shapes[0] if len(shapes) == 1 else broadcast_shapes(*shapes)
    if out is not None:
        check_output(out, shape)
    if on_driver:
        result = call_on_driver(_call_and_cast, function.load(), dtype, *values)
        return store_output(result, out, "unsafe", broadcasts=True)
    session = find_session(values if out is None else (*values, out))
    with session.begin_launch(operation, fallible=fallible) as launch:
        shape, tiles = (shape, choose_tiles(values, shape)) if out is None else (out.shape, out.tiles)
        children = tuple([load_operand(launch, value, shape, tiles) for value in values])
        function_node = make_map(
            shape, encode_dtype(dtype), _buffer_misaligned(launch, children, shape, tiles), function
        )
        expression = function_node if out is None else cast_expression(function_node, out.dtype)
        if checked := check_unstored(launch, expression, tiles):
            if out is None:
                return create_array(launch, checked, tiles)
            write_deferred(launch, out, checked)
            return out
        if out is not None:
            write_expression(launch, out, expression)
            return out
        if get_policy(launch).can_defer_function(function_node) and (
            formula := defer_expression(launch, expression)
        ):
            return create_array(launch, formula, tiles)
        return evaluate_array(launch, expression, tiles)


def _buffer_misaligned(
    launch: Launch, operands: tuple[Expression, ...], shape: Shape, tiles: Grid
) -> tuple[Expression, ...]:
    """Store each file operand whose chunks cut across those of the first, like a rechunk."""
    files = [operand for operand in operands if operand.shape == shape and has_source(operand)]
    if len(files) < 2:
        return operands
    policy, grid = get_policy(launch), get_read_grid(files[0])
    misaligned = [
        operand
        for operand in files[1:]
        if get_read_grid(operand) != grid
        and policy.can_keep(operand)
        and policy.is_amplified(operand, plan_blocks(launch, operand, choose_read_tiles(files[0], tiles))[1])
    ]
    return tuple(
        [store_tiles(launch, operand, tiles) if operand in misaligned else operand for operand in operands]
    )


def _call_and_cast(function: Callable[..., Any], dtype: np.dtype[Any], *values: Any) -> NDArray[Any]:
    return np.asarray(function(*values), dtype)


def check_output(out: Array, shape: Shape) -> None:
    check_writeable(out)
    if shape != out.shape and broadcast_shapes(shape, out.shape) != out.shape:
        raise ValueError(
            f"non-broadcastable output operand with shape {out.shape} doesn't match broadcast shape {shape}"
        )


def store_output(result: Array, out: Any, casting: Any = "same_kind", *, broadcasts: bool = False) -> Array:
    """Return result, or if the user passed out=, assign result to it and return that."""
    if type(out) is tuple:
        (out,) = out
    if out is None:
        return result
    check_output(out, result.shape)
    if not broadcasts and out.shape != result.shape:
        raise ValueError(f"out has shape={out.shape}, but the result has shape={result.shape}")
    check_cast(result.dtype, out.dtype, casting)
    out[...] = result
    return out  # type: ignore[no-any-return]


def check_cast(source: np.dtype[Any], target: np.dtype[Any], casting: Any) -> None:
    if not np.can_cast(source, target, casting):
        raise TypeError(
            f"Cannot cast array data from {source!r} to {target!r} according to the rule {casting!r}"
        )


def apply_numpy_elementwise(
    function: Callable[..., Any], *operands: Any, out: Any = None, **options: Any
) -> Array:
    """Launch a NumPy function that is elementwise in operands and cannot raise on numeric data.

    The dtype and any argument error come from calling it on operands without elements.
    """
    values = list(map(convert_operand, operands))
    probes = list(map(make_probe, values))
    dtypes = [probe.dtype for probe in probes if isinstance(probe, np.ndarray)]
    dtype = function(*probes, **options).dtype
    if type(out) is tuple:
        (out,) = out
    if out is not None:
        check_writeable(out)
        check_cast(dtype, out.dtype, options.get("casting", "same_kind"))
        dtypes.append(out.dtype)
    fallible = not are_numeric(dtypes)
    if function is np.where:
        fallible = not all(is_safe_cast(source, dtype) for source in dtypes[1:])
    kernel = pack_kernel(function, **options) if options else pack_cached(function)
    return apply_elementwise(function.__name__, kernel, values, dtype, fallible=fallible, out=out)


@implements(np.where)
def where(condition: Any, /, *choices: Any) -> Any:
    if not choices:
        return np.nonzero(condition)
    if len(choices) != 2:
        raise ValueError("either both or neither of x and y should be given")
    return apply_numpy_elementwise(np.where, convert_input(condition), *choices)


def _clip_above(values: NDArray[Any], high: Any, **options: Any) -> Any:
    return np.clip(values, None, high, **options)


@implements(np.clip)
def clip(
    a: Any,
    a_min: Any = None,
    a_max: Any = None,
    out: Any = None,
    *,
    min: Any = None,
    max: Any = None,
    where: Any = True,
    **options: Any,
) -> Array:
    if (a_min is not None or a_max is not None) and (min is not None or max is not None):
        raise ValueError("min and max cannot be combined with a_min and a_max")
    if where is not True and out is not None:
        np.copyto(
            out,
            clip(a, a_min, a_max, min=min, max=max, **options),
            options.get("casting", "same_kind"),
            where,
        )
        return out  # type: ignore[no-any-return]
    low, high = min if a_min is None else a_min, max if a_max is None else a_max
    if high is None:
        bounds, options = ([], {"a_min": None, **options}) if low is None else ([low], options)
        return apply_numpy_elementwise(np.clip, a, *bounds, out=out, a_max=None, **options)
    if low is None:
        return apply_numpy_elementwise(_clip_above, a, high, out=out, **options)
    return apply_numpy_elementwise(np.clip, a, low, high, out=out, **options)


@implements(np.round, np.around)
def round_array(a: Any, decimals: int = 0, out: Any = None) -> Array:
    if isinstance(out, Array) and out.dtype.kind == "f" and (a := convert_input(a)).dtype.kind in "iu":
        a = a.astype(out.dtype)  # The rounded value may be outside the range of the integer dtype.
    return apply_numpy_elementwise(np.round, a, out=out, decimals=decimals)


@implements("Array.astype")
def cast_array(
    array: Array, dtype: Any, order: str = "K", casting: Any = "unsafe", subok: bool = True, copy: bool = True
) -> Array:
    requested = np.dtype(dtype)
    if requested == array.dtype:
        return array.copy(order) if copy else array
    if array.dtype.hasobject or (array.dtype.kind in "SU" and requested in (np.dtype("M8"), np.dtype("m8"))):
        # The length or the unit of the result depends on the values.
        return call_on_driver(np.ndarray.astype, array, dtype, casting=casting)  # type: ignore[no-any-return]
    dtype = np.empty(0, array.dtype).astype(requested, casting=casting).dtype
    fallible = not is_safe_cast(array.dtype, dtype) or casting == "same_value"
    function = pack_cached(_cast_values, dtype, casting)
    source = array.real if array.dtype.kind == "c" and dtype.kind in "iuf" and not fallible else array
    if source is not array:
        warnings.warn(
            "Casting complex values to real discards the imaginary part",
            np.exceptions.ComplexWarning,
            stacklevel=3,
        )
    return apply_order(apply_elementwise("astype", function, [source], dtype, fallible=fallible), order)


def _cast_values(dtype: np.dtype[Any], casting: Any, values: NDArray[Any]) -> NDArray[Any]:
    return values.astype(dtype, casting=casting, copy=False)


@implements(np.astype)
def astype(x: Array, dtype: Any, /, *, copy: bool = True, device: Any = None) -> Array:
    np.empty(0, device=device)  # NumPy checks the argument.
    return cast_array(x, dtype, copy=copy)


@implements(np.real)
def get_real(val: Array) -> Array:
    return val.make_view(ComponentView(val.shape, False)) if val.dtype.kind == "c" else val


@implements(np.imag)
def get_imaginary(val: Array) -> Array:
    if val.dtype.kind == "c":
        return val.make_view(ComponentView(val.shape, True))
    zeros = zeros_like(val)
    zeros.writeable = False
    return zeros
