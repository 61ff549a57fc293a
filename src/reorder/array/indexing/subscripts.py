"""array[key], array[key] = value, and the NumPy functions that are defined by them."""

from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from reorder.array.core.array import Array
from reorder.array.core.creation import asarray, copy_array, detach_selection
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import Input, convert_input, make_literal
from reorder.array.core.writing import (
    begin_write,
    check_writeable,
    convert_value,
    load_value,
    write_expression,
)
from reorder.array.elementwise.functions import check_cast, convert_mask, store_output
from reorder.array.indexing.gather import gather_points
from reorder.array.indexing.keys import ParsedKey, expand_masks, parse_key
from reorder.array.indexing.masks import assign_masked, is_uniform_value, select_masked
from reorder.array.indexing.scatter import scatter_points

MAX_SMALL_MASK_ELEMENTS = 1 << 16


def _find_only_mask(view: Array, parsed: ParsedKey) -> tuple[int, Input] | None:
    """Return (axis, mask) if the advanced part of the key is one mask whose result stays in position."""
    (axis, index), *others = parsed.indices.items()
    is_mask = index.dtype.kind == "b" and index.size and axis == parsed.result_axis
    return (axis, index) if is_mask and not others and view.size and not view.dtype.hasobject else None


def _is_large_mask(view: Array, mask: Input) -> bool:
    """A smaller mask is converted to integer indices in the driver."""
    return mask.size > min(MAX_SMALL_MASK_ELEMENTS, view.session.cluster_shape.max_block_elements)


def _is_integer_scalar(index: Any) -> bool:
    return isinstance(index, Array) and not index.ndim and index.dtype.kind in "iu"


@implements("Array.__getitem__")
def get_item(array: Array, key: Any) -> Array:
    parsed = parse_key(key, array.shape)
    if 0 < len(parsed.indices) < len(parsed.view.shape) and all(
        map(_is_integer_scalar, parsed.indices.values())
    ):
        # In NumPy such an index is a scalar, so the result is a view.
        entries = key if isinstance(key, tuple) else (key,)
        parsed = parse_key(
            tuple(int(item) if _is_integer_scalar(item) else item for item in entries), array.shape
        )
    view = array.make_view(parsed.view)
    if not parsed.indices:
        return copy_array(view) if parsed.is_scalar else detach_selection(view)
    with array.session.get_lock():
        if (found := _find_only_mask(view, parsed)) and _is_large_mask(view, found[1]):
            return select_masked(view, *found)
        return gather_points(view, *expand_masks(parsed))


@implements("Array.get_row")
def get_row(array: Array, index: int) -> Array:
    """Return an item of iter(array). It aliases an opened variable too, since no loop assigns it back."""
    if array.ndim == 1 or not array.is_opened_variable:
        return get_item(array, index)
    row = array.make_view(parse_key(index, array.shape).view)
    row.is_opened_variable, row.is_lazy_copy = False, True
    return row


@implements("Array.__setitem__")
def set_item(array: Array, key: Any, value: Any) -> None:
    check_writeable(array)
    if array.dtype.hasobject:
        _assign_on_driver(array, key, value)
        return
    parsed = parse_key(key, array.shape)
    # Another library may compute value in threads that need the lock.
    source = convert_value(value, array.dtype)
    with array.session.get_lock():
        view = array.make_view(parsed.view)
        view.is_opened_variable = view.is_lazy_copy = False
        _assign_elements(view, parsed, source)


def _assign_elements(view: Array, parsed: ParsedKey, source: Input) -> None:
    if not parsed.indices:
        # The last step of `array[key] += x` assigns a view to itself.
        if isinstance(source, Array) and source.register is view.register and source.views == view.views:
            return
        with begin_write(view, source) as launch:
            write_expression(launch, view, load_value(launch, source, view.shape, view.dtype))
    elif (found := _find_only_mask(view, parsed)) and (
        _is_large_mask(view, found[1]) or is_uniform_value(view, *found, source)
    ):
        assign_masked(view, *found, source)
    else:
        scatter_points(view, *expand_masks(parsed), source)


def _assign_on_driver(array: Array, key: Any, value: Any) -> None:
    def gather(item: Any) -> Any:
        return item.compute()[()] if isinstance(item, Array) else item

    with array.session.get_lock():
        values = array.compute()
        values[tuple(map(gather, key)) if isinstance(key, tuple) else gather(key)] = gather(value)
        with array.session.begin_launch("setitem") as launch:
            write_expression(launch, array, make_literal(values))


@implements(np.take)
def take(a: Any, indices: Any, axis: int | None = None, out: Any = None, mode: str = "raise") -> Array:
    """Return the elements at indices along axis, or of the flattened array."""
    array = asarray(a)
    if axis is None or not array.ndim:
        array, axis = array.reshape(-1), axis or 0
    axis = normalize_axis_index(axis, array.ndim)
    index: Any = convert_input(indices)
    if index.size:
        check_cast(index.dtype, np.dtype(np.intp), "same_kind")
    if index.dtype.kind not in "iu" or mode != "raise":
        index = index.astype(np.intp)
    if mode not in ("raise", "wrap", "clip"):
        raise ValueError(f"mode must be 'raise', 'wrap' or 'clip', not {mode!r}")
    if mode != "raise" and (length := array.shape[axis]):
        index = index % length if mode == "wrap" else np.clip(index, 0, length - 1)
    return store_output(gather_points(array, {axis: convert_input(index)}, axis, {axis: axis}), out)


@implements(np.copyto)
def copy_values(dst: Array, src: Any, casting: Any = "same_kind", where: Any = True) -> None:
    check_writeable(dst)
    source = convert_input(src)
    if type(src) in (int, float, complex):
        np.copyto(source := np.empty((), dst.dtype), src, casting)
    check_cast(source.dtype, dst.dtype, casting)
    dst[...] = (
        source if where is True else np.where(convert_mask(where), source.astype(dst.dtype, copy=False), dst)
    )
