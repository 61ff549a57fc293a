"""Groups by distributed labels. Large ones stay on the cluster unless an operation needs them gathered."""

import dataclasses
from typing import Any, Self

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr
from numpy.typing import NDArray
from xarray.core.groupby import _resolve_group
from xarray.groupers import BinGrouper, EncodedGroups, Grouper, UniqueGrouper

from reorder.array.core.array import Array
from reorder.array.elementwise.functions import apply_numpy_elementwise
from reorder.xarray.compat.patching import Original

MAX_GATHERED_LABELS = 1 << 21
"""Of labels with several dimensions. xarray encodes gathered labels serially, at about 0.2 s per million."""

MAX_COMPARED_EDGES = 100


@dataclasses.dataclass
class LazyGrouper(Grouper):
    """Encodes labels on the cluster, as grouper would. Its index also lists the groups without elements."""

    grouper: BinGrouper | UniqueGrouper

    def reset(self) -> Self:
        return type(self)(self.grouper.reset())

    def factorize(self, group: Any) -> EncodedGroups:
        grouper, array = dataclasses.replace(self.grouper), group.data
        if isinstance(grouper, BinGrouper):
            if isinstance(grouper.bins, int):
                grouper.bins = _compute_edges(array, grouper.bins, grouper.right)
            options = {
                name: getattr(grouper, name) for name in ("bins", "right", "include_lowest", "duplicates")
            }
            codes = apply_numpy_elementwise(_encode_bins, array, **options)
            binned = pd.cut(
                np.empty(0, array.dtype), labels=grouper.labels, precision=grouper.precision, **options
            )
            index, name = pd.Index(binned.categories), f"{group.name}_bins"
        else:
            labels = np.asarray(np.unique(array)) if grouper.labels is None else np.asarray(grouper.labels)
            index, name = pd.Index(labels).dropna(), group.name
            codes = apply_numpy_elementwise(_encode_labels, array, labels=index.to_numpy())
        coordinate = xr.Variable(name, index, group.attrs)
        return EncodedGroups(group.copy(deep=False, data=codes).rename(name), index, unique_coord=coordinate)


def _compute_edges(array: Any, bin_count: int, right: bool) -> Any:
    """Return the edges of pd.cut. With bottleneck, their precision depends on whether array is sorted."""
    extremes = np.asarray(np.stack([np.nanmin(array), np.nanmax(array)]))
    sorted_edges, unsorted_edges = (
        pd.cut(sample, bin_count, right, retbins=True)[1] for sample in (extremes, extremes[::-1])
    )
    if np.array_equal(sorted_edges, unsorted_edges):
        return sorted_edges
    values = array.ravel()
    return sorted_edges if (values[:-1] <= values[1:]).all() else unsorted_edges


def _encode_bins(values: NDArray[Any], **options: Any) -> NDArray[np.int32]:
    """Return the codes of pd.cut. Comparing with a few edges is several times as fast as its search."""
    edges = np.asarray(options["bins"])
    if edges.dtype.kind not in "if" or len(edges) > MAX_COMPARED_EDGES or (np.diff(edges) <= 0).any():
        return np.asarray(pd.cut(np.ravel(values), **options).codes, np.int32).reshape(np.shape(values))
    values = np.asarray(values, np.result_type(values, edges))
    counts, compare = np.zeros(values.shape, np.int8), np.greater if options["right"] else np.greater_equal
    for edge in edges:
        counts += np.asarray(compare(values, edge)).view(np.int8)
    if options["include_lowest"]:
        counts[values == edges[0]] = 1
    return np.asarray(counts * (counts < len(edges)) - 1, np.int32)


def _encode_labels(values: NDArray[Any], labels: NDArray[Any]) -> NDArray[np.int32]:
    return np.asarray(pd.Index(labels).get_indexer(np.ravel(values)), np.int32).reshape(np.shape(values))


def resolve_labels(original: Original, resolved: Any) -> None:
    """Replace ResolvedGrouper.__post_init__. xarray needs the values of chunked labels in advance."""
    labels = _resolve_group(resolved.obj, resolved.group)
    if isinstance(labels, xr.DataArray) and isinstance(array := labels.variable._data, Array):
        is_large = array.size > MAX_GATHERED_LABELS or array.nbytes > array.session.max_gather_bytes
        if (
            is_large
            and array.ndim > 1
            and array.dtype.kind in "biuf"
            and _can_encode_lazily(resolved.grouper)
        ):
            resolved.grouper = LazyGrouper(resolved.grouper)
        else:
            resolved.group = _gather_values(labels)
    original(resolved)


def _can_encode_lazily(grouper: Grouper) -> bool:
    return type(grouper) is UniqueGrouper or (type(grouper) is BinGrouper and grouper.labels is not False)


def _gather_values(labels: xr.DataArray) -> xr.DataArray:
    return labels.copy(deep=False, data=labels.data.compute())


def call_with_gathered_labels(original: Original, grouped: Any, *args: Any, **options: Any) -> Any:
    """Replace a method of GroupBy that needs the indices of each group."""
    if any(isinstance(item.grouper, LazyGrouper) for item in grouped.groupers):
        groupers = [
            dataclasses.replace(item, grouper=item.grouper.grouper, group=_gather_values(item.group))
            if isinstance(item.grouper, LazyGrouper)
            else item
            for item in grouped.groupers
        ]
        grouped.__init__(grouped._original_obj, tuple(groupers), grouped._restore_coord_dims)
    return original(grouped, *args, **options)
