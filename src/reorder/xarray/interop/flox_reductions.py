"""Runs flox's own API on the cluster. flox would treat an Array as a NumPy array, and gather it."""

from collections.abc import Sequence
from functools import partial
from math import prod
from typing import Any

import flox
import flox.core
import flox.scan
import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.core_axes import check_task_size
from reorder.array.core.lowering import convert_input, find_session
from reorder.primitives.payload import pack_object
from reorder.xarray.compat.patching import Original, Patch, patch_importers


def reduce_with_flox(original: Original, array: Any, *by: Any, **options: Any) -> Any:
    """Replace groupby_reduce. Each task applies flox's NumPy algorithm to whole lanes of the reduced axes."""
    if not any(type(value) is Array for value in (array, *by)):
        return original(array, *by, **options)
    values, labels = convert_input(array), list(map(convert_input, by))
    ndim, label_ndim = values.ndim, labels[0].ndim
    axis = options.get("axis")
    axes = normalize_axis_tuple(range(ndim - label_ndim, ndim) if axis is None else axis, ndim)
    _check_lane_size("groupby_reduce", values, labels, axes)
    options = {**options, "axis": tuple(axis - ndim for axis in axes), "method": None, "reindex": None}
    is_split = len(axes) < label_ndim or any(type(item) is Array for item in labels)
    if is_split:
        has_defaults = options.get("expected_groups") is None and options.get("min_count") is None
        if has_defaults and len(axes) >= label_ndim:
            options["min_count"] = 0  # With expected_groups and fill_value, flox's default would be 1.
        options["expected_groups"] = _list_groups(
            labels, options.get("expected_groups"), options.get("sort", True)
        )
    samples = (
        [_take_sample(item, groups) for item, groups in zip(labels, options["expected_groups"], strict=True)]
        if is_split
        else labels
    )
    shape = np.broadcast_shapes(*[item.shape for item in samples])
    probe, *groups = original(np.zeros((1,) * (ndim - label_ndim) + shape, values.dtype), *samples, **options)
    kept = [axis for axis in range(ndim) if axis not in axes]
    leading = [("leading", axis) for axis in range(probe.ndim - len(kept) - len(groups))]
    output_labels = [*leading, *kept, *[("group", index) for index in range(len(groups))]]
    (result,) = apply_blockwise(
        "groupby_reduce",
        pack_object(partial(_reduce_block, options)),
        [(values, range(ndim)), *[(item, range(ndim - item.ndim, ndim)) for item in labels]],
        [(output_labels, probe.dtype)],
        sizes={
            label: size for label, size in zip(output_labels, probe.shape, strict=True) if label not in kept
        },
        per_tile=True,
    )
    return (result, *groups)


def _list_groups(labels: list[Any], expected_groups: Any, is_sorted: bool) -> tuple[Any, ...]:
    """Return the groups of each array of labels, so that every task has the same."""
    if not isinstance(expected_groups, tuple):
        expected_groups = (expected_groups,) * len(labels)
    distinct = [
        _find_distinct_labels(item, is_sorted) if groups is None else None
        for item, groups in zip(labels, expected_groups, strict=True)
    ]
    return tuple(
        groups if found is None else found[found == found]
        for found, groups in zip(distinct, expected_groups, strict=True)
    )


def _find_distinct_labels(labels: Any, is_sorted: bool) -> NDArray[Any]:
    """Return them in ascending order if is_sorted, and otherwise in order of first occurrence."""
    if is_sorted:
        return np.asarray(np.unique(labels))
    distinct, first_indices = np.unique(labels, return_index=True)
    return np.asarray(distinct)[np.argsort(np.asarray(first_indices))]


def _take_sample(labels: Any, groups: Any) -> NDArray[Any]:
    """Return one label that lies in a group."""
    first = groups[0]
    return np.full((1,) * labels.ndim, getattr(first, "mid", first), labels.dtype)


def _reduce_block(options: dict[str, Any], values: NDArray[Any], *labels: NDArray[Any]) -> Any:
    return flox.core.groupby_reduce(values, *labels, **options)[0]


def scan_with_flox(original: Original, array: Any, *by: Any, **options: Any) -> Any:
    """Replace groupby_scan. Each task scans whole lanes, along every axis that the labels have."""
    if not any(type(value) is Array for value in (array, *by)):
        return original(array, *by, **options)
    values, labels = convert_input(array), list(map(convert_input, by))
    axes = range(values.ndim - labels[0].ndim, values.ndim)
    _check_lane_size("groupby_scan", values, labels, axes)
    options = {**options, "method": None}
    samples = [np.zeros((1,) * (item.ndim - 1) + (2,), item.dtype) for item in (values, *labels)]
    probe = original(*samples, **{**options, "expected_groups": None})
    return apply_blockwise(
        "groupby_scan",
        pack_object(partial(flox.scan.groupby_scan, **options)),
        [(values, range(values.ndim)), *[(item, axes) for item in labels]],
        [(range(values.ndim), probe.dtype)],
        whole=axes,
        per_tile=True,
    )[0]


def _check_lane_size(operation: str, values: Any, labels: list[Any], axes: Sequence[int]) -> None:
    lane_bytes = prod(values.shape[axis] for axis in axes) * values.itemsize
    check_task_size(find_session([values, *labels]), operation, lane_bytes)


def list_patches() -> list[Patch]:
    return patch_importers(
        [
            Patch(flox.core, "groupby_reduce", reduce_with_flox),
            Patch(flox.scan, "groupby_scan", scan_with_flox),
        ]
    )
