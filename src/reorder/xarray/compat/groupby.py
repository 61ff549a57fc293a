"""Lowers a groupby or resample reduction to one launch per variable, instead of several per group."""

from collections.abc import Callable, Hashable
from functools import partial
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.core import _aggregations, duck_array_ops, groupby
from xarray.core.common import _is_numeric_aggregatable_dtype
from xarray.core.groupby import _resolve_group
from xarray.core.options import _get_keep_attrs
from xarray.core.resample import Resample
from xarray.groupers import RESAMPLE_DIM

from reorder.array.core.array import Array
from reorder.array.manipulation.shapes import moveaxis
from reorder.array.reductions.grouped import reduce_groups
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.objects import is_distributed

_REDUCTION_NAMES: dict[Any, str] = {
    duck_array_ops.array_all: "all",
    duck_array_ops.array_any: "any",
    **{
        getattr(duck_array_ops, name): name
        for name in ("count", "first", "last", "max", "mean", "median", "min", "prod", "std", "sum", "var")
    },
}
_SUPPORTED_OPTIONS = {"skipna", "ddof", "min_count", "numeric_only", "keep_attrs", "shortcut", "axis"}


def resolve_labels(original: Callable[..., None], grouper: Any) -> None:
    """Gather distributed labels. Without flox, xarray cannot group by a chunked array."""
    labels = _resolve_group(grouper.obj, grouper.group)
    if isinstance(labels, xr.DataArray) and isinstance(labels.variable._data, Array):
        grouper.group = labels.copy(deep=False, data=labels.data.compute())
    original(grouper)


def reduce_grouped(
    original: Callable[..., Any], grouped: Any, func: Callable[..., Any], dim: Any = None, **options: Any
) -> Any:
    """Replace GroupBy.reduce. What this does not cover goes to original, which reduces group by group."""
    data, dimension = grouped._obj, grouped._group_dim
    variables = {None: data.variable} if isinstance(data, xr.DataArray) else data.data_vars.variables
    distributed = {
        name: variable
        for name, variable in variables.items()
        if type(variable._data) is Array
        and dimension in variable.dims
        and variable.size
        and variable.dtype.kind in "biufcmM"
        and (not options.get("numeric_only") or _is_numeric_aggregatable_dtype(variable))
    }
    if (
        not distributed
        or grouped._by_chunked
        or func not in _REDUCTION_NAMES
        or not (
            dim is None or (dim is not ... and ([dim] if isinstance(dim, str) else list(dim)) == [dimension])
        )
        or not set(options) <= _SUPPORTED_OPTIONS
        or options.get("axis") is not None
    ):
        return original(grouped, func, dim, **options)
    groups = [indices for indices in grouped.encoded.group_indices if indices]
    codes = _encode_groups(groups, data.sizes[dimension])
    if codes is None:
        return original(grouped, func, dim, **options)
    options = {key: value for key, value in options.items() if key not in ("axis", "shortcut")}
    keep_attrs = options.pop("keep_attrs", None)
    keep_attrs = _get_keep_attrs(default=True) if keep_attrs is None else keep_attrs
    numeric_only = options.pop("numeric_only", False)
    (new_dimension,) = grouped.encoded.unique_coord.dims
    reduced = {
        name: _reduce_variable(variable, dimension, new_dimension, codes, func, keep_attrs, options)
        for name, variable in distributed.items()
    }
    if isinstance(data, xr.DataArray):
        combined = grouped._restore_dim_order(data._replace_maybe_drop_dims(reduced[None]))
    else:
        reduce = partial(
            xr.Dataset.reduce,
            func=func,
            dim=[dimension],
            keep_attrs=keep_attrs,
            numeric_only=numeric_only,
            **options,
        )
        combined = _reduce_remainder(data.drop_vars(list(reduced)), reduce, dimension, new_dimension, groups)
        results = {**combined.variables, **reduced}
        combined = combined._replace_with_new_dims(
            {name: results[name] for name in data.variables if name in results}
        )
    combined = grouped._maybe_reindex(grouped._maybe_unstack(combined.assign_coords(grouped.encoded.coords)))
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
    variable: xr.Variable,
    dimension: Hashable,
    new_dimension: Hashable,
    codes: NDArray[np.int64],
    func: Callable[..., Any],
    keep_attrs: bool,
    options: dict[str, Any],
) -> xr.Variable:
    name, axis, array = _REDUCTION_NAMES[func], variable.get_axis_num(dimension), variable.data
    skips_nan = array.dtype.kind in "fc" and (options.get("skipna") is None or options["skipna"])
    if name == "count":
        array = reduce_groups(duck_array_ops.notnull(array), axis, codes, np.sum)  # type: ignore[no-untyped-call]
    elif name in ("first", "last", "median") or array.dtype.kind in "mM" or options.get("min_count"):
        array = reduce_groups(array, axis, codes, _call_reduction, name=name, **options)
    else:
        function = getattr(np, f"nan{name}" if skips_nan and name not in ("all", "any") else name)
        array = reduce_groups(
            array, axis, codes, function, **{"ddof": options["ddof"]} if "ddof" in options else {}
        )
    dimensions = (new_dimension, *[item for item in variable.dims if item != dimension])
    return xr.Variable(dimensions, moveaxis(array, axis, 0), variable.attrs if keep_attrs else None)


def _call_reduction(values: NDArray[Any], axis: int, name: str, **options: Any) -> Any:
    """xarray's reductions are closures, which are looked up by name so that they need not be pickled."""
    function = next(function for function, item in _REDUCTION_NAMES.items() if item == name)
    return function(values, axis=axis, **options)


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


def is_flox_compatible(original: Original, obj: Any) -> bool:
    return not is_distributed(obj) and bool(original(obj))


PATCHES = [
    Patch(groupby.ResolvedGrouper, "__post_init__", resolve_labels),
    Patch(groupby.DataArrayGroupByBase, "reduce", reduce_grouped),
    Patch(groupby.DatasetGroupByBase, "reduce", reduce_grouped),
    Patch(groupby, "contains_only_chunked_or_numpy", is_flox_compatible),
    Patch(_aggregations, "contains_only_chunked_or_numpy", is_flox_compatible),
]
PRIVATE_ATTRIBUTES = [
    "xarray:Variable._data",
    "xarray:DataArray._replace_maybe_drop_dims",
    "xarray:Dataset._replace_with_new_dims",
    *[
        f"xarray.core.groupby:GroupBy.{name}"
        for name in (
            "_by_chunked",
            "_group_dim",
            "_maybe_reindex",
            "_maybe_unstack",
            "_obj",
            "_restore_dim_order",
        )
    ],
]
