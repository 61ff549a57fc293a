"""Calls of NumPy ufuncs: type resolution, safety, out=, where= and several outputs."""

import operator
import sys
from collections.abc import Callable, Sequence
from datetime import datetime, timedelta
from functools import lru_cache, partial
from importlib import import_module
from math import prod
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import add_blockwise, apply_blockwise
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import (
    Tiled,
    call_on_driver,
    convert_input,
    create_array,
    find_session,
    pack_kernel,
)
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.safety import are_numeric, is_safe_ufunc
from reorder.array.core.views import broadcast_expression, broadcast_shapes
from reorder.array.core.writing import check_writeable, write_expression
from reorder.array.elementwise.aligned import try_aligned_launch
from reorder.array.elementwise.functions import (
    WEAK_SCALAR_TYPES,
    apply_elementwise,
    check_output,
    choose_tiles,
    convert_mask,
    convert_operand,
    load_operand,
    make_probe,
    store_output,
)
from reorder.driver.call_site import raises_on_floating_point
from reorder.primitives.payload import Payload, pack_object

_COMPARISONS: dict[np.ufunc, Callable[[Any, Any], Any]] = {np.equal: operator.eq, np.not_equal: operator.ne}

SpecialErrors = tuple[tuple[str, str], ...]


class UfuncPlan(NamedTuple):
    function: Payload
    dtypes: tuple[np.dtype[Any], ...]
    """Of the loop's outputs."""
    is_safe: bool
    checks_scalars: bool
    """Python scalars can overflow the loop's dtype."""


def _is_numpy_ufunc(ufunc: np.ufunc) -> bool:
    return getattr(np, ufunc.__name__, None) is ufunc


def _make_probe(dtype: Any) -> Any:
    """Return an operand without elements, so that a call resolves types but computes nothing."""
    return np.empty(0, dtype) if isinstance(dtype, np.dtype) else dtype(1)


@lru_cache(maxsize=4096)
def plan_ufunc(
    ufunc: np.ufunc,
    inputs: tuple[Any, ...],
    outputs: tuple[Any, ...],
    options: tuple[tuple[str, Any], ...],
    special_errors: SpecialErrors = (),
) -> UfuncPlan:
    keywords = dict(options)
    probes = list(map(_make_probe, inputs))
    if not any(isinstance(probe, np.ndarray) for probe in probes):
        probes = [np.empty(0, dtype) for dtype in inputs]
    if ufunc in _COMPARISONS and not outputs and not options and not are_numeric(map(np.dtype, inputs)):
        # Unlike the ufuncs, == and != accept structured dtypes and dtypes that cannot be compared.
        comparison = _COMPARISONS[ufunc]
        return UfuncPlan(pack_kernel(comparison), (comparison(*probes).dtype,), False, False)
    results = ufunc(*probes, **keywords)
    dtypes = tuple(result.dtype for result in (results if ufunc.nout > 1 else [results]))
    if any(dtype is not None for dtype in outputs):
        ufunc(
            *probes, out=tuple(None if dtype is None else np.empty(0, dtype) for dtype in outputs), **keywords
        )
    operand_dtypes = [np.dtype(dtype) for dtype in (*inputs, *outputs) if dtype is not None]
    loop_dtypes = (*operand_dtypes[: ufunc.nin], *dtypes)
    if ufunc is np.power:
        loop_dtypes = (dtypes[0],) * 3
    is_safe = is_safe_ufunc(ufunc, loop_dtypes) and are_numeric(operand_dtypes[ufunc.nin :])
    is_safe = is_safe and (not options or are_numeric(operand_dtypes))
    if _is_numpy_ufunc(ufunc):
        function = pack_kernel(ufunc, **keywords)
    else:
        function = _pack_ufunc_call(lambda *values: ufunc(*values, **keywords), special_errors)
    return UfuncPlan(function, dtypes, is_safe, int in inputs)


def _convert_pandas_time(value: Any, operands: Sequence[Any]) -> Any:
    """Return a Timestamp, Timedelta or NaT as the NumPy scalar that pandas combines with an ndarray."""
    if not isinstance(value, datetime | timedelta) or not hasattr(value, "to_numpy"):
        return value
    kinds = {operand.dtype.kind for operand in operands if isinstance(operand, Array)}
    if "O" in kinds or getattr(value, "tzinfo", None) is not None:
        return value
    scalar = value.to_numpy()
    return np.timedelta64("NaT", "ns") if np.isnat(scalar) and "m" in kinds else scalar


def _capture_special_errors(ufunc: np.ufunc) -> SpecialErrors:
    """Return the items of scipy.special.geterr() that differ from the default, unless ufunc is NumPy's."""
    if _is_numpy_ufunc(ufunc) or "scipy.special" not in sys.modules:
        return ()
    items = sys.modules["scipy.special"].geterr().items()
    return tuple((name, mode) for name, mode in items if mode != "ignore" and name != "memory")


def _pack_ufunc_call(function: Callable[..., Any], special_errors: SpecialErrors) -> Payload:
    return pack_object(
        partial(_call_with_special_errors, function, special_errors) if special_errors else function
    )


def _call_with_special_errors(
    function: Callable[..., Any], special_errors: SpecialErrors, *values: Any
) -> Any:
    with import_module("scipy.special").errstate(**dict(special_errors)):
        return function(*values)


@implements("ufunc.__call__")
def apply_ufunc(
    ufunc: np.ufunc, *inputs: Any, out: tuple[Any, ...] = (), where: Any = True, **options: Any
) -> Any:
    values = [convert_operand(_convert_pandas_time(value, inputs)) for value in inputs]
    for target in out:
        if target is not None:
            check_writeable(target)
    if ufunc.ntypes == 1 and set(ufunc.types[0]) == set("O->") and where is True:
        # A ufunc of np.frompyfunc returns Python objects.
        results = call_on_driver(ufunc, *values, **options)
        if ufunc.nout == 1:
            return store_output(results, out or None, "unsafe", broadcasts=True)
        return tuple(map(store_output, results, out or (None,) * ufunc.nout))
    if options:
        options = {name: value for name, value in options.items() if name not in ("order", "subok")}
    types: list[Any] = [type(value) if type(value) in WEAK_SCALAR_TYPES else value.dtype for value in values]
    plan = plan_ufunc(
        ufunc,
        tuple(types),
        tuple([None if target is None else target.dtype for target in out]) if out else (),
        tuple(options.items()),
        _capture_special_errors(ufunc),
    )
    is_safe = plan.is_safe
    if plan.checks_scalars and any(type(value) is int and not 0 <= value < 128 for value in values):
        # NumPy raises OverflowError for a Python integer that the loop's dtype cannot represent.
        with np.errstate(all="ignore"):
            ufunc(*map(make_probe, values), **options)
    if ufunc is np.power and type(values[1]) is int and values[1] >= 0:
        is_safe = are_numeric(
            map(np.dtype, (*types, *plan.dtypes, *(item.dtype for item in out if item is not None)))
        )
    if where is True and ufunc.nout == 1 and (is_safe or not _needs_recomputation(ufunc, values, out, plan)):
        target = out[0] if out else None
        if is_safe:
            result = try_aligned_launch(ufunc.__name__, plan.function, values, plan.dtypes[0], target)
            if result is not None:
                return result
        return apply_elementwise(
            ufunc.__name__, plan.function, values, plan.dtypes[0], fallible=not is_safe, out=target
        )
    results = _apply_general_ufunc(
        ufunc, values, out or (None,) * ufunc.nout, where, options, plan.dtypes, is_safe
    )
    return results if ufunc.nout > 1 else results[0]


def _needs_recomputation(
    ufunc: np.ufunc, values: Sequence[Any], out: tuple[Any, ...], plan: UfuncPlan
) -> bool:
    """Return whether the result neither fits nor can be a formula, which holds only NumPy's ufuncs."""
    if _is_numpy_ufunc(ufunc):
        return False
    arrays = [
        value for value in (*values, *out) if value is not None and type(value) not in WEAK_SCALAR_TYPES
    ]
    return _is_unfit_result(arrays, [target.dtype for target in out if target is not None] or plan.dtypes)


def _is_unfit_result(operands: Sequence[Any], dtypes: Sequence[np.dtype[Any]]) -> bool:
    """Return whether one result per dtype, of the broadcast shape of operands, does not fit."""
    size = prod(broadcast_shapes(*(value.shape for value in operands)))
    policy = MaterializationPolicy(find_session(operands))
    return not policy.can_store(size * sum(dtype.itemsize for dtype in dtypes))


@implements("ufunc.outer")
def apply_outer(ufunc: np.ufunc, first: Any, second: Any, /, **options: Any) -> Any:
    left, right = convert_input(first), convert_input(second)
    return ufunc(left[(..., *[None] * right.ndim)], right, **options)


def _apply_general_ufunc(
    ufunc: np.ufunc,
    values: Sequence[Any],
    out: tuple[Any, ...],
    where: Any,
    options: dict[str, Any],
    dtypes: Sequence[np.dtype[Any]],
    is_safe: bool,
) -> tuple[Array, ...]:
    """Handle where= and several outputs. Elements that where excludes are zero in a new output."""
    mask = convert_mask(where)
    scalars = {index: value for index, value in enumerate(values) if type(value) in WEAK_SCALAR_TYPES}
    initial = [
        np.zeros((), dtype) if target is None else target for target, dtype in zip(out, dtypes, strict=True)
    ]
    operands = [mask, *initial, *(value for index, value in enumerate(values) if index not in scalars)]
    shape = broadcast_shapes(*(value.shape for value in operands))
    targets = [target for target in out if target is not None]
    for target in targets:
        check_output(target, shape)
    if len({id(target.register) for target in targets}) < len(targets):
        raise ValueError("the arrays in out must not be views of the same array")
    arguments = (ufunc, scalars, options)
    if any(value.dtype.hasobject for value in operands):
        arrays = call_on_driver(_call_masked_ufunc, *arguments, *operands)
        return tuple(map(store_output, arrays if ufunc.nout > 1 else [arrays], out))
    if ufunc.nout == 1 and _is_numpy_ufunc(ufunc):
        kernel, dtype = pack_kernel(_call_masked_ufunc, *arguments), initial[0].dtype
        return (apply_elementwise(ufunc.__name__, kernel, operands, dtype, fallible=not is_safe, out=out[0]),)
    kernel = _pack_ufunc_call(
        lambda *blocks: _call_masked_ufunc(*arguments, *blocks), _capture_special_errors(ufunc)
    )
    if _is_unfit_result(operands, dtypes := [value.dtype for value in initial]):
        kernel = pack_kernel(_call_masked_ufunc, *arguments) if _is_numpy_ufunc(ufunc) else kernel
        if where is True and shape == broadcast_shapes(
            *(value.shape for value in operands[1 + ufunc.nout :])
        ):
            # No element of out remains, so the result need not keep or compute its old value.
            operands[1 : 1 + ufunc.nout] = [np.zeros((), dtype) for dtype in dtypes]
        return _apply_unstored_ufunc(ufunc.__name__, kernel, operands, out, dtypes, is_safe)
    with find_session(operands).begin_launch(ufunc.__name__, fallible=not is_safe) as launch:
        tiles = choose_tiles(operands, shape)
        labels = range(len(shape))
        inputs = [
            (Tiled(broadcast_expression(load_operand(launch, value, shape, tiles), shape), tiles), labels)
            for value in operands
        ]
        results = add_blockwise(
            launch, kernel, inputs, [(labels, value.dtype) for value in initial], tiles=tiles
        )
        for target, result in zip(out, results, strict=True):
            if target is not None:
                write_expression(launch, target, result.expression)
        return tuple(
            create_array(launch, *result) if target is None else target
            for target, result in zip(out, results, strict=True)
        )


def _apply_unstored_ufunc(
    operation: str,
    kernel: Payload,
    operands: Sequence[Any],
    out: tuple[Any, ...],
    dtypes: Sequence[np.dtype[Any]],
    is_safe: bool,
) -> tuple[Array, ...]:
    """Return results that each consumer computes again. One further launch assigns all arrays of out."""
    shape = broadcast_shapes(*(value.shape for value in operands))
    results = apply_blockwise(
        operation,
        kernel,
        [(value, range(-value.ndim, 0)) for value in operands],
        [(range(-len(shape), 0), dtype) for dtype in dtypes],
        fallible=not is_safe or raises_on_floating_point(),
        tiles=choose_tiles(operands, shape),
    )
    pairs = list(zip(out, results, strict=True))
    if assignments := [(target, result) for target, result in pairs if target is not None]:
        with find_session(operands).begin_launch(operation) as launch:
            for target, result in assignments:
                write_expression(launch, target, result.get_expression())
    return tuple(result if target is None else target for target, result in pairs)


def _call_masked_ufunc(
    ufunc: np.ufunc, scalars: dict[int, Any], options: dict[str, Any], *blocks: NDArray[Any]
) -> Any:
    mask, *arrays = np.broadcast_arrays(*blocks)
    outputs = tuple(map(np.array, arrays[: ufunc.nout]))
    remaining = iter(arrays[ufunc.nout :])
    inputs = [scalars[index] if index in scalars else next(remaining) for index in range(ufunc.nin)]
    if _is_numpy_ufunc(ufunc):
        return ufunc(*inputs, out=outputs, where=mask, **options)
    if mask.all():
        return ufunc(*inputs, out=outputs, **options)
    # With where=, loops of SciPy 1.17 such as erf write to wrong elements and beyond the end of out.
    selected_inputs = [value if index in scalars else value[mask] for index, value in enumerate(inputs)]
    selected_outputs = tuple([output[mask] for output in outputs])
    ufunc(*selected_inputs, out=selected_outputs, **options)
    for output, values in zip(outputs, selected_outputs, strict=True):
        output[mask] = values
    return outputs if ufunc.nout > 1 else outputs[0]
