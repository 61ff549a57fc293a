"""Lowers a groupby or resample reduction to one launch per variable, instead of several per group."""

import copy
from collections.abc import Callable, Hashable, Mapping
from functools import partial
from math import prod
from typing import Any, NamedTuple

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr
from numpy.typing import NDArray
from xarray.core import _aggregations, duck_array_ops, groupby
from xarray.core.common import _is_numeric_aggregatable_dtype
from xarray.core.options import OPTIONS, _get_keep_attrs
from xarray.core.resample import Resample
from xarray.groupers import RESAMPLE_DIM, EncodedGroups
from xarray.namedarray.parallelcompat import guess_chunkmanager
from xarray.namedarray.utils import module_available

from reorder.array.core.array import Array
from reorder.array.core.creation import asarray
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.manipulation.shapes import moveaxis
from reorder.array.reductions.grouped import reduce_groups
from reorder.array.reductions.labelled import LABELLED_FUNCTIONS, reduce_by_codes
from reorder.xarray.compat.lazy_groupers import call_with_gathered_labels, resolve_labels
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.grouped_functions import apply_reduction
from reorder.xarray.objects import VALUES_NAME, get_variables, is_distributed

_REDUCTION_NAMES: dict[Any, str] = {
    duck_array_ops.array_all: "all",
    duck_array_ops.array_any: "any",
    **{
        getattr(duck_array_ops, name): name
        for name in ("count", "first", "last", "max", "mean", "median", "min", "prod", "std", "sum", "var")
    },
}
_SUPPORTED_OPTIONS = {"skipna", "ddof", "min_count", "numeric_only", "keep_attrs", "shortcut", "axis"}
_FLOX_STRATEGY_OPTIONS = {"method", "engine", "reindex"}
"""They choose among algorithms of flox that give the same result."""

_QUANTILE_OPTIONS = {"method", "skipna", "keep_attrs"}

Dimensions = tuple[Hashable, ...]


class _ReductionPlan(NamedTuple):
    variables: dict[Hashable, xr.Variable]
    """The distributed variables that have the dimension of the labels."""
    dimensions: Dimensions
    """The reduced dimensions, starting with that of the labels."""
    new_dimension: Hashable
    groups: list[Any]
    codes: NDArray[np.int64]


def reduce_grouped(
    original: Original, grouped: Any, func: Callable[..., Any], dim: Any = None, **options: Any
) -> Any:
    """Replace GroupBy.reduce. What this does not cover goes to original, which reduces group by group."""
    if _is_local(grouped):
        return original(grouped, func, dim, **options)
    if func in _REDUCTION_NAMES:
        options = {key: value for key, value in options.items() if key not in _FLOX_STRATEGY_OPTIONS}
        if set(options) <= _SUPPORTED_OPTIONS and options.get("axis") is None:
            for reduce in (_reduce_by_codes, partial(_call_with_present_groups, _reduce_along_dimension)):
                if (result := reduce(grouped, _REDUCTION_NAMES[func], dim, options)) is not None:
                    return result
    return _call_with_present_groups(original, grouped, func, dim, **options)


def _is_local(grouped: Any) -> bool:
    return not is_distributed(grouped._original_obj) and not is_distributed(grouped.encoded.codes)


def _call_with_present_groups(function: Original, grouped: Any, *args: Any, **options: Any) -> Any:
    grouped = call_with_gathered_labels(_drop_absent_groups, grouped)
    return function(grouped, *args, **options)


def _drop_absent_groups(grouped: Any) -> Any:
    """Return a GroupBy whose unique_coord lists exactly the groups with elements, in their order.

    Some groupers list others too. _maybe_reindex adds those to the result again.
    """
    encoded = grouped.encoded
    present = [index for index, members in enumerate(encoded.group_indices) if members]
    if len(present) == encoded.unique_coord.size:
        return grouped
    if len(encoded.group_indices) != encoded.unique_coord.size:
        codes = np.unique(encoded.codes.values)
        present = codes[codes >= 0].tolist()
    grouped = copy.copy(grouped)
    grouped.encoded = EncodedGroups(
        encoded.codes, encoded.full_index, encoded.group_indices, encoded.unique_coord[present]
    )
    return grouped


def estimate_quantiles(original: Original, grouped: Any, q: Any, dim: Any = None, **options: Any) -> Any:
    """Replace GroupBy.quantile, with one launch per quantile of a DataArray."""
    if _is_local(grouped):
        return original(grouped, q, dim, **options)
    grouped = call_with_gathered_labels(_drop_absent_groups, grouped)
    fractions, data = np.asarray(q, np.float64), grouped._obj
    if (
        not isinstance(data, xr.DataArray)
        or data.dtype.kind not in "iuf"
        or not fractions.size
        or fractions.ndim > 1
        or not {key for key, value in options.items() if value is not None} <= _QUANTILE_OPTIONS
        or (plan := _plan_reduction(grouped, dim, options)) is None
    ):
        return original(grouped, q, dim, **options)
    results = [
        _reduce_variable(data.variable, plan, "quantile", {"method": "linear", **options, "q": fraction})
        for fraction in fractions.ravel()
    ]
    result = results[0]
    if fractions.ndim:
        result = xr.Variable.concat(results, "quantile").transpose(plan.new_dimension, ...)  # type: ignore[no-untyped-call]
    # Like DataArray.quantile, keep only the coordinates that have dimensions and are not reduced.
    coordinates = data.coords.to_dataset().drop_vars(
        [
            key
            for key, item in data.coords.variables.items()
            if not item.ndim or {*item.dims} & {*plan.dimensions}
        ]
    )
    combined = xr.DataArray(result, coordinates.coords).rename(data.name).assign_coords(quantile=fractions)
    return _label_groups(grouped, grouped._restore_dim_order(combined))


def _select_variables(data: Any, options: Mapping[str, Any]) -> dict[Hashable, Any]:
    """Return the variables that xarray's reduction keeps. It drops pandas extension arrays."""
    if isinstance(data, xr.DataArray):
        return {VALUES_NAME: data.variable}
    return {
        name: variable
        for name, variable in data.data_vars.variables.items()
        if isinstance(variable.dtype, np.dtype)
        and (not options.get("numeric_only") or _is_numeric_aggregatable_dtype(variable))
    }


def _keeps_attributes(options: Mapping[str, Any]) -> bool:
    return bool(_get_keep_attrs(default=True) if options.get("keep_attrs") is None else options["keep_attrs"])


def _plan_reduction(grouped: Any, dim: Any, options: Mapping[str, Any]) -> _ReductionPlan | None:
    """Plan to reduce the one dimension of the labels, which may be stacked, and others of a DataArray."""
    data, dimension = grouped._obj, grouped._group_dim
    requested = (
        [dimension] if dim is None else data.dims if dim is ... else [dim] if isinstance(dim, str) else dim
    )
    extra_dimensions = tuple(item for item in requested if item != dimension)
    distributed = {
        key: variable
        for key, variable in _select_variables(data, options).items()
        if type(variable._data) is Array
        and dimension in variable.dims
        and variable.size
        and variable.dtype.kind in "biufcmM"
    }
    if not distributed or dimension not in requested or not set(extra_dimensions) <= set(data.dims):
        return None
    groups = [indices for indices in grouped.encoded.group_indices if indices]
    codes = _encode_groups(groups, data.sizes[dimension])
    if codes is None or (extra_dimensions and isinstance(data, xr.Dataset)):
        return None
    (new_dimension,) = grouped.encoded.unique_coord.dims
    return _ReductionPlan(distributed, (dimension, *extra_dimensions), new_dimension, groups, codes)


def _reduce_along_dimension(grouped: Any, name: str, dim: Any, options: Mapping[str, Any]) -> Any:
    """Return None if _plan_reduction does."""
    if (plan := _plan_reduction(grouped, dim, options)) is None:
        return None
    data, dimension = grouped._obj, grouped._group_dim
    reduced = {key: _reduce_variable(item, plan, name, options) for key, item in plan.variables.items()}
    if isinstance(data, xr.DataArray):
        return _label_groups(
            grouped, grouped._restore_dim_order(data._replace_maybe_drop_dims(reduced[VALUES_NAME]))
        )
    reduce = partial(
        xr.Dataset.reduce,
        func=_get_xarray_function(name),
        dim=[dimension],
        **{key: value for key, value in options.items() if key not in ("axis", "shortcut")},
    )
    combined = _reduce_remainder(
        data.drop_vars(list(reduced)), reduce, dimension, plan.new_dimension, plan.groups
    )
    results = {**combined.variables, **reduced}
    return _label_groups(
        grouped,
        combined._replace_with_new_dims({key: results[key] for key in data.variables if key in results}),
    )


def _label_groups(grouped: Any, combined: Any) -> Any:
    """Add the coordinates of the groups, and the groups that have no elements."""
    combined = grouped._maybe_reindex(grouped._maybe_unstack(combined.assign_coords(grouped.encoded.coords)))
    if OPTIONS["use_flox"] and module_available("flox"):
        # Unstacking several groupers turns intervals into Python objects. xarray's path for flox does not.
        for grouper in grouped.groupers:
            if grouper.full_index.inferred_type == "interval" and grouper.name in combined.dims:
                labels = combined.coords[grouper.name].variable
                if labels.dtype == object:
                    intervals = xr.Variable(labels.dims, pd.IntervalIndex(labels.values), labels.attrs)
                    combined = combined.assign_coords({grouper.name: intervals})
    if isinstance(grouped, Resample):
        combined = combined.drop_vars([grouped._dim], errors="ignore").rename({RESAMPLE_DIM: grouped._dim})
    return combined


def _encode_groups(groups: list[Any], length: int) -> NDArray[np.int64] | None:
    """Return the group of each element, or -1. Return None unless the groups are non-empty and disjoint."""
    codes, positions = np.full(length, -1), np.arange(length)
    sizes = []
    for code, indices in enumerate(groups):
        members = positions[indices]
        codes[members] = code
        sizes.append(len(members))
    return codes if sizes and all(sizes) and sum(sizes) == np.count_nonzero(codes >= 0) else None


def _reduce_variable(
    variable: xr.Variable, plan: _ReductionPlan, name: str, options: Mapping[str, Any]
) -> xr.Variable:
    _, dimensions, new_dimension, _, codes = plan
    kept = [item for item in variable.dims if item not in dimensions]
    axis = len(set(kept) & set(variable.dims[: variable.get_axis_num(dimensions[0])]))
    array = variable.data
    if len(dimensions) > 1:
        array = variable.transpose(*kept[:axis], *dimensions, *kept[axis:]).data
        array = array.reshape(*array.shape[:axis], -1, *array.shape[axis + len(dimensions) :])
        codes = codes.repeat(array.shape[axis] // len(codes))

    def reduce(values: Array, function: Callable[..., Any], **function_options: Any) -> Array:
        return reduce_groups(values, axis, codes, function, **function_options)

    if array.dtype.kind in "mM" and name not in ("count", "first", "last"):
        array = reduce(array, _call_xarray_function, name=name, **_get_function_options(options))
    else:
        array = apply_reduction(reduce, array, name, options)
    attributes = variable.attrs if _keeps_attributes(options) else None
    return xr.Variable((new_dimension, *kept), moveaxis(array, axis, 0), attributes)


def _get_function_options(options: Mapping[str, Any]) -> dict[str, Any]:
    return {key: options[key] for key in ("skipna", "ddof", "min_count") if key in options}


def _get_xarray_function(name: str) -> Any:
    return next(function for function, item in _REDUCTION_NAMES.items() if item == name)


def _call_xarray_function(values: NDArray[Any], axis: int, name: str, **options: Any) -> Any:
    """xarray's reductions are closures, which are looked up by name so that they need not be pickled."""
    return _get_xarray_function(name)(values, axis=axis, **options)


def _reduce_remainder(
    rest: xr.Dataset,
    reduce: Callable[[xr.Dataset], xr.Dataset],
    dimension: Hashable,
    new_dimension: Hashable,
    groups: list[Any],
) -> xr.Dataset:
    """Reduce the variables that are in the driver or lack dimension, as xarray does."""
    if dimension not in rest.dims:
        rest = rest.assign_coords({dimension: [0]})
    elif any(dimension in variable.dims for variable in rest.data_vars.variables.values()):
        parts = [reduce(rest.isel({dimension: indices})) for indices in groups]
        return xr.concat(
            parts, new_dimension, data_vars="all", coords="minimal", compat="override", join="exact"
        )
    reduced = reduce(rest)
    expanded = reduced.expand_dims({new_dimension: len(groups)})
    return expanded.copy(data={name: expanded[name].data.copy() for name in expanded.data_vars})


def _reduce_by_codes(grouped: Any, name: str, dim: Any, options: Mapping[str, Any]) -> Any:
    """Reduce several dimensions, or some of those of the labels, without stacking them. Else return None."""
    data, labels = grouped._original_obj, grouped.encoded.codes.variable
    if (
        dim is not None
        and dim is not ...
        and grouped._stacked_dim in ([dim] if isinstance(dim, str) else dim)
    ):
        return None
    dimensions, variables = grouped._parse_dim(dim), _select_variables(data, options)
    if (
        (len(dimensions) == 1 and labels.ndim == 1)
        or not (name == "count" or getattr(np, name, None) in LABELLED_FUNCTIONS)
        or not set(labels.dims) & set(dimensions)
        or not all(
            item.size
            and getattr(item.dtype, "char", "O") in "?bBhHiIlLqQefd"
            and (item.chunks is None or is_distributed(item))
            for item in variables.values()
        )
        or (labels.chunks is not None and not is_distributed(labels))
    ):
        return None
    if labels.chunks is None:
        grouped = _drop_absent_groups(grouped)
        if isinstance(data, xr.DataArray) and grouped._group_dim in grouped.encoded.unique_coord.dims:
            return None  # The groupers are dimensions, along which xarray may keep other coordinates.
        if set(labels.dims) == set(dimensions) and not all(
            _can_store_groups(item, labels.size, grouped.encoded.unique_coord.size)
            for item in variables.values()
        ):
            return None  # The groups of the stacked dimension can stay an expression.
        codes = _encode_groups([indices for indices in grouped.encoded.group_indices if indices], labels.size)
        if codes is None:
            return None
        labels = xr.Variable(labels.dims, codes.astype(np.int32).reshape(labels.shape))
    group_sizes = {grouped.encoded.unique_coord.dims[0]: grouped.encoded.unique_coord.size}
    reduce = partial(_reduce_variable_by_codes, labels=labels, dimensions=dimensions, group_sizes=group_sizes)
    results = {key: reduce(item, name=name, options=options) for key, item in variables.items()}
    is_partial = not set(labels.dims) <= set(dimensions)
    # The moments of a group without elements are NaN already.
    needs_mask = labels.chunks is not None and name not in ("mean", "std", "var")
    if needs_mask or (is_partial and name in ("max", "min")):
        has_members = reduce(labels >= 0, name="any", options={})
        has_members = has_members if is_partial else has_members.compute()
        if not has_members.all():
            results = {key: item.where(has_members) for key, item in results.items()}
    for key, item in results.items():
        item.attrs = variables[key].attrs if _keeps_attributes(options) else {}
    removed = {*dimensions, *group_sizes}
    coordinates = (
        data.coords.to_dataset()
        .drop_vars(
            [key for key, item in data.coords.variables.items() if key in removed or removed & set(item.dims)]
        )
        .coords
    )
    if isinstance(data, xr.DataArray):
        result = xr.DataArray(results[VALUES_NAME], coordinates)
        result.name = data.name
        return _label_groups(grouped, grouped._restore_dim_order(result.transpose(..., *group_sizes)))
    return _label_groups(
        grouped, xr.Dataset(results, coordinates, data.attrs if _keeps_attributes(options) else None)
    )


def _can_store_groups(variable: Any, label_count: int, group_count: int) -> bool:
    nbytes = variable.nbytes * group_count // label_count
    return not is_distributed(variable) or MaterializationPolicy(variable.data.session).should_store_result(
        nbytes
    )


def _reduce_variable_by_codes(
    variable: Any,
    labels: Any,
    dimensions: Dimensions,
    group_sizes: Mapping[Hashable, int],
    name: str,
    options: Mapping[str, Any],
) -> Any:
    """Return the result with the groups along its first dimension."""
    if not set(labels.dims) & set(variable.dims):
        reduced = [item for item in variable.dims if item in dimensions]
        result = variable.reduce(_get_xarray_function(name), reduced, **_get_function_options(options))
        return result.set_dims({**group_sizes, **result.sizes}).copy()
    variable = xr.Variable(variable.dims, asarray(variable.data))
    variable = variable.set_dims({**variable.sizes, **labels.sizes})
    axes = tuple(axis for axis, item in enumerate(variable.dims) if item in dimensions)
    kept = [item for item in variable.dims if item not in dimensions]
    codes = labels.set_dims(variable.dims).data

    def reduce(values: Array, function: Callable[..., Any], **function_options: Any) -> Array:
        return reduce_by_codes(values, codes, axes, prod(group_sizes.values()), function, **function_options)

    return xr.Variable(
        [*kept, *group_sizes], apply_reduction(reduce, variable.data, name, options)
    ).transpose(*group_sizes, ...)


def combine_groups(original: Original, grouped: Any, other: Any, *args: Any, **options: Any) -> Any:
    """Replace GroupBy._binary_op, which rejects a Dataset whose variables have different chunks."""
    other = other.unify_chunks() if isinstance(other, xr.Dataset) and is_distributed(other) else other
    return call_with_gathered_labels(original, grouped, other, *args, **options)


def is_flox_compatible(original: Original, obj: Any) -> bool:
    manager = guess_chunkmanager("reorder")  # Unlike is_distributed, it looks inside quantities with units.
    return not any(manager.is_chunked_array(item._data) for item in get_variables(obj).values()) and bool(
        original(obj)
    )


PATCHES = [
    Patch(groupby.ResolvedGrouper, "__post_init__", resolve_labels),
    Patch(groupby.DataArrayGroupByBase, "reduce", reduce_grouped),
    Patch(groupby.DatasetGroupByBase, "reduce", reduce_grouped),
    Patch(groupby.GroupBy, "quantile", estimate_quantiles),
    Patch(groupby.GroupBy, "_binary_op", combine_groups),
    *[
        Patch(groupby.GroupBy, name, call_with_gathered_labels)
        for name in (
            "_first_or_last",
            "_flox_reduce",
            "_flox_scan",
            "_raise_if_by_is_chunked",
            "groups",
        )
    ],
    Patch(groupby, "contains_only_chunked_or_numpy", is_flox_compatible),
    Patch(_aggregations, "contains_only_chunked_or_numpy", is_flox_compatible),
]
PRIVATE_ATTRIBUTES = [
    "xarray:Variable._data",
    "xarray:DataArray._replace_maybe_drop_dims",
    "xarray:Dataset._replace_with_new_dims",
    "xarray.core.resample:Resample._dim",
    *[
        f"xarray.core.groupby:GroupBy.{name}"
        for name in (
            "_group_dim",
            "_maybe_reindex",
            "_maybe_unstack",
            "_obj",
            "_original_obj",
            "_parse_dim",
            "_restore_coord_dims",
            "_restore_dim_order",
            "_stacked_dim",
        )
    ],
]
