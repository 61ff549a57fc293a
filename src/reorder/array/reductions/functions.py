"""NumPy's reductions: argument handling, result dtypes and the choice of reducer."""

from collections.abc import Callable
from functools import lru_cache
from math import prod
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.core_axes import check_task_size
from reorder.array.core.creation import asarray
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import (
    Input,
    call_on_driver,
    convert_input,
    create_array,
    find_session,
    load_input,
    pack_kernel,
)
from reorder.array.core.safety import are_numeric
from reorder.array.core.views import Shape, broadcast_expression, make_broadcast_view
from reorder.array.core.weights import align_weights
from reorder.array.core.writing import check_writeable
from reorder.array.elementwise.functions import convert_mask, store_output
from reorder.array.reductions.reducers import (
    ArgReducer,
    AxisTuple,
    MeanReducer,
    Reducer,
    UfuncReducer,
    ValidWeightedMeanReducer,
    VarianceReducer,
    WeightedMeanReducer,
)
from reorder.array.reductions.reduction_tree import ReductionPlan, add_reduction, plan_reduction

_UFUNCS: dict[Any, np.ufunc] = {
    np.sum: np.add,
    np.nansum: np.add,
    np.prod: np.multiply,
    np.nanprod: np.multiply,
    np.max: np.maximum,
    np.amax: np.maximum,
    np.nanmax: np.fmax,
    np.min: np.minimum,
    np.amin: np.minimum,
    np.nanmin: np.fmin,
    np.any: np.logical_or,
    np.all: np.logical_and,
    np.count_nonzero: np.add,
}
_REORDERABLE_UFUNCS = {*_UFUNCS.values(), np.logical_xor, np.bitwise_and, np.bitwise_or, np.bitwise_xor}
_ARG_FUNCTIONS = (np.argmax, np.argmin, np.nanargmax, np.nanargmin)
_MEAN_FUNCTIONS = (np.mean, np.nanmean)
_VARIANCE_FUNCTIONS = (np.var, np.nanvar, np.std, np.nanstd)

_MOMENT_FUNCTIONS = (*_MEAN_FUNCTIONS, *_VARIANCE_FUNCTIONS)
_POSITIONAL_PARAMETERS: dict[Any, tuple[str, ...]] = {
    **dict.fromkeys(_UFUNCS, ("out", "keepdims", "initial", "where")),
    **dict.fromkeys(
        (np.sum, np.nansum, np.prod, np.nanprod), ("dtype", "out", "keepdims", "initial", "where")
    ),
    **dict.fromkeys(_ARG_FUNCTIONS, ("out",)),
    **dict.fromkeys(_MEAN_FUNCTIONS, ("dtype", "out", "keepdims")),
    **dict.fromkeys(_VARIANCE_FUNCTIONS, ("dtype", "out", "ddof", "keepdims")),
}
"""The parameters after a and axis."""

_NO_VALUE = np._NoValue


def choose_reducer(
    function: Any,
    dtype: np.dtype[Any],
    result_dtype: np.dtype[Any],
    options: dict[str, Any],
    shape: Shape | None,
) -> Reducer | None:
    """Return None if the reduction cannot be split, and must see whole axes."""
    name = getattr(function, "__name__", "")
    skips_nan = name.startswith("nan") and dtype.kind in "fcmM"
    ufunc = _UFUNCS.get(function) or getattr(function, "__self__", None)
    if dtype.kind not in "biufc" and not (
        dtype.kind in "mM" and (name.endswith(("max", "min")) or name == "sum")
    ):
        return None
    if function in _ARG_FUNCTIONS:
        return ArgReducer(name.endswith("max"), skips_nan, shape)
    accumulator = np.dtype(np.float32) if result_dtype == np.float16 else result_dtype
    if ufunc is np.multiply and result_dtype.kind in "fc":
        # The product of a later block alone can overflow, and turn an earlier zero into NaN.
        return None
    if ufunc in _REORDERABLE_UFUNCS:
        return UfuncReducer(
            ufunc, accumulator, skips_nan, options.get("initial"), function is np.count_nonzero
        )
    if result_dtype.kind not in "fc" or (dtype.kind == "c" and options.get("dtype") is not None):
        return None
    if function in _MEAN_FUNCTIONS:
        return MeanReducer(accumulator, skips_nan, tracks_constants=dtype.kind == accumulator.kind == "f")
    if function in _VARIANCE_FUNCTIONS:
        accumulator = np.promote_types(accumulator, dtype)
        return VarianceReducer(accumulator, skips_nan, options.get("ddof", 0), name.endswith("std"))
    return None


@lru_cache(maxsize=1024)
def _plan_function(
    function: Any,
    dtype: np.dtype[Any],
    ndim: int,
    axis: Any,
    has_mask: bool,
    flattened_shape: Shape | None,
    option_items: tuple[tuple[str, Any], ...],
) -> tuple[AxisTuple, np.dtype[Any], ReductionPlan | None]:
    """Return (axes, result dtype, plan). NumPy checks the arguments, on one element."""
    options = dict(option_items)
    probe_options = {name: value for name, value in options.items() if name != "ddof"}
    if has_mask:
        probe_options["where"] = np.ones((), bool)
    result_dtype = np.asarray(
        function(np.ones((1,) * ndim, dtype), axis=axis, keepdims=True, **probe_options)
    ).dtype
    axes = tuple(range(ndim)) if axis is None or not ndim else tuple(sorted(normalize_axis_tuple(axis, ndim)))
    reducer = choose_reducer(function, dtype, result_dtype, options, flattened_shape) if ndim else None
    input_dtypes = [dtype, np.dtype(bool)] if has_mask else [dtype]
    return (
        axes,
        result_dtype,
        None if reducer is None else plan_reduction(reducer, axes, ndim, input_dtypes, [result_dtype]),
    )


def reduce_array(
    function: Callable[..., Any],
    a: Any,
    axis: Any = None,
    out: Any = None,
    keepdims: Any = False,
    where: Any = True,
    **options: Any,
) -> Array:
    """Launch a NumPy reduction function, or the reduce method of a ufunc."""
    array = a if type(a) is Array else asarray(a)
    if type(out) is tuple:
        (out,) = out
    if out is not None:
        check_writeable(out)
    if options:
        options = _normalize_options(options)
    if out is not None and "dtype" not in options and are_numeric([array.dtype, out.dtype]):
        ufunc = _UFUNCS.get(function) or getattr(function, "__self__", None)
        if ufunc is not None and (ufunc in (np.add, np.multiply) or function not in _UFUNCS):
            options["dtype"] = resolve_accumulator(ufunc, array.dtype, out.dtype)
        elif function in _MOMENT_FUNCTIONS and array.dtype.kind == out.dtype.kind == "f":
            options["dtype"] = np.promote_types(array.dtype, out.dtype)
    keepdims = keepdims is not _NO_VALUE and bool(keepdims)
    if function is np.std and axis is None and not keepdims and np.dtype(options.get("dtype")).kind in "iu":
        # NumPy truncates a scalar root to an integer dtype, and rejects that dtype for any other result.
        variance: Any = reduce_array(np.var, array, where=where, **options)
        return store_output(np.sqrt(variance).astype(variance.dtype), out, "unsafe")
    masks = [] if where is True or where is _NO_VALUE else [convert_mask(where)]
    for mask in masks:
        make_broadcast_view(mask.shape, array.shape)
    if array.dtype.hasobject or np.dtype(options.get("dtype")).hasobject:
        options.update({"where": masks[0]} if masks else {})
        return store_output(
            call_on_driver(function, array, axis=axis, keepdims=keepdims, **options), out, "unsafe"
        )
    flattened_shape = array.shape if axis is None and function in _ARG_FUNCTIONS else None
    axes, dtype, plan = _plan_function(
        function, array.dtype, array.ndim, axis, bool(masks), flattened_shape, tuple(options.items())
    )
    if plan is None or 0 in array.shape:
        result = _reduce_whole_axes(function, array, masks, axis, axes, keepdims, dtype, options)
    else:
        fallible = array.dtype.kind in "mM" or (function in _ARG_FUNCTIONS[2:] and array.dtype.kind in "fc")
        name = getattr(function, "__self__", function).__name__
        (result,) = launch_reduction(name, plan, array, masks, keepdims, fallible)
    return store_output(result, out, "unsafe")


def resolve_accumulator(ufunc: np.ufunc, dtype: np.dtype[Any], out_dtype: np.dtype[Any]) -> np.dtype[Any]:
    """Return the dtype in which NumPy reduces or accumulates dtype, given out= and no dtype=."""
    return ufunc.resolve_dtypes((out_dtype, dtype, None), casting="unsafe", reduction=True)[0]


def _normalize_options(options: dict[str, Any]) -> dict[str, Any]:
    options = {name: value for name, value in options.items() if value is not None and value is not _NO_VALUE}
    if "mean" in options:
        raise TypeError("the mean= argument is not supported for reorder.Array; omit it")
    if "correction" in options:
        if options.get("ddof"):
            raise ValueError("ddof and correction can't be provided simultaneously")
        options["ddof"] = options.pop("correction")
    for name, value in options.items():
        if name == "dtype":
            options[name] = np.dtype(value)
        elif name == "ddof":
            options[name] = float(value)
        elif isinstance(value, Array | np.ndarray):
            options[name] = np.asarray(value)[()]
    return options


def launch_reduction(
    operation: str, plan: ReductionPlan, array: Array, extras: list[Input], keepdims: bool, fallible: bool
) -> list[Array]:
    with find_session([array, *extras]).begin_launch(operation, fallible=fallible) as launch:
        expressions = [array.get_expression()]
        expressions += [
            broadcast_expression(load_input(launch, extra).expression, array.shape) for extra in extras
        ]
        results = add_reduction(launch, plan, expressions, array.tiles, keepdims)
        return [create_array(launch, *result) for result in results]


def _reduce_whole_axes(
    function: Callable[..., Any],
    array: Array,
    masks: list[Input],
    axis: Any,
    axes: AxisTuple,
    keepdims: bool,
    dtype: np.dtype[Any],
    options: dict[str, Any],
) -> Array:
    if any(not array.shape[index] for index in axes) and function not in _MOMENT_FUNCTIONS:
        # NumPy raises ValueError if the reduction has no identity.
        function(np.ones([min(1, length) for length in array.shape], array.dtype), axis=axis, **options)
    check_task_size(
        array.session, function.__name__, prod(array.shape[index] for index in axes) * array.itemsize
    )
    inputs = [(value, range(array.ndim - value.ndim, array.ndim)) for value in (array, *masks)]
    labels = [
        -1 - index if index in axes else index for index in range(array.ndim) if keepdims or index not in axes
    ]
    kernel = pack_kernel(_call_reduction, function, {"axis": axis, "keepdims": keepdims, **options})
    sizes = {-1 - index: 1 for index in axes}
    fallible = function not in (np.prod, np.nanprod) or not are_numeric([array.dtype, dtype])
    return apply_blockwise(
        function.__name__, kernel, inputs, [(labels, dtype)], sizes=sizes, fallible=fallible
    )[0]


def _call_reduction(
    function: Callable[..., Any], options: dict[str, Any], values: NDArray[Any], *mask: Any
) -> Any:
    return function(values, where=mask[0], **options) if mask else function(values, **options)


def _register_reduction(function: Callable[..., Any], names: tuple[str, ...]) -> None:
    @implements(function)
    def call_reduction(a: Any, axis: Any = None, *args: Any, **options: Any) -> Array:
        if args:
            options.update(zip(names[: len(args)], args, strict=True))
        return reduce_array(function, a, axis, **options)


for _function, _names in _POSITIONAL_PARAMETERS.items():
    _register_reduction(_function, _names)


@implements("ufunc.reduce")
def reduce_ufunc(ufunc: np.ufunc, array: Any, axis: Any = 0, **options: Any) -> Array:
    return reduce_array(ufunc.reduce, array, axis, **options)


@implements(np.average)
def average(
    a: Any, axis: Any = None, weights: Any = None, returned: bool = False, *, keepdims: Any = False
) -> Any:
    array, keepdims = asarray(a), keepdims is not _NO_VALUE and bool(keepdims)
    if weights is None:
        mean = reduce_array(np.mean, array, axis, keepdims=keepdims)
        return (mean, np.full_like(mean, array.size / max(1, mean.size))) if returned else mean
    weights = convert_input(weights)
    if array.dtype.hasobject or weights.dtype.hasobject or not array.size or not array.ndim:
        return call_on_driver(np.average, array, axis, weights, returned, keepdims=keepdims)
    axes = tuple(range(array.ndim)) if axis is None else normalize_axis_tuple(axis, array.ndim)
    weights = align_weights(weights, array.shape, axis)
    dtype = np.result_type(array.dtype, weights.dtype, *(["f8"] if array.dtype.kind in "biu" else []))
    plan = plan_reduction(
        WeightedMeanReducer(
            dtype, tracks_constants="f" in (array.dtype.kind, weights.dtype.kind) and dtype.kind == "f"
        ),
        tuple(sorted(axes)),
        array.ndim,
        [array.dtype, weights.dtype],
        [dtype] * (1 + returned),
    )
    results = launch_reduction("average", plan, array, [weights], keepdims, True)
    return tuple(results) if returned else results[0]


def average_valid_elements(array: Array, weights: Any, axes: AxisTuple, skips_nan: bool) -> Array:
    """Return the mean along axes, or NaN if the weights sum to zero. weights broadcast against array."""
    weights = convert_input(weights)
    dtype = np.result_type(array.dtype, weights.dtype)
    input_dtypes = [array.dtype, weights.dtype]
    reducer = ValidWeightedMeanReducer(dtype, tracks_constants=True, skips_nan=skips_nan)
    plan = plan_reduction(reducer, axes, array.ndim, input_dtypes, [dtype])
    return launch_reduction("weighted mean", plan, array, [weights], False, False)[0]
