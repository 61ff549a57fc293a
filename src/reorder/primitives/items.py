"""The kernel of reorder.map. Items arrive pickled in a byte array, and results leave as task output."""

import io
import math
import pickle
import struct
import traceback
from collections.abc import Callable, Iterable, Sequence, Sized
from contextlib import suppress
from functools import cache, partial
from itertools import combinations, permutations, product
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.primitives.exceptions import (
    MAX_ENCODED_BYTES,
    MAX_INLINE_VALUE_BYTES,
    MAX_VALUE_BYTES,
    encode_exception,
    load_in_client,
    unwrap_frozen_error,
)
from reorder.primitives.execution import send_result
from reorder.primitives.payload import Payload, pack_object, pack_watched_object
from reorder.user_code.installed_code import record_named_files
from reorder.user_code.item_pickling import (
    PickledItem,
    SharedObjects,
    find_common_generators,
    list_generator_states,
    load_item,
    pickle_item,
)
from reorder.user_code.iterator_changes import IteratorWatch
from reorder.user_code.library_caches import is_callback_registry
from reorder.user_code.result_pickling import ClassReferencePickler, ResultPickler

MAX_RESULT_BYTES = 64 << 20
INDEX_BYTES = 8
MIN_SEPARATE_BUFFER_BYTES = 1 << 16
"""A buffer of this size follows the pickle, so that the loaded object uses the received bytes as they are."""
BUFFER_ALIGNMENT = 64

_LENGTH = struct.Struct("<Q")
_PICKLED_NAN = pickle.BINFLOAT + struct.pack(">d", np.nan)
_WRAPPING_ITERATOR_TYPES = (enumerate, zip, type(iter(np.empty(0))))
_PLAIN_ITERATOR_TYPES = (
    *(type(iter(item)) for item in ([0], (0,), {0}, {0: 0}, {0: 0}.values(), {0: 0}.items(), range(0))),
    combinations,
    permutations,
    product,
)


def pack_items(
    function: Callable[[Any], Any], items: Iterable[Any], returns_exceptions: bool = False
) -> tuple[Payload, list[PickledItem]]:
    """Return the kernel and the items. Both are pickled again if they turn out to have data in common."""
    shared, values, pickled_items = SharedObjects(), [], []
    watch, can_run_code = None, _can_run_code(items)
    for item in (iterator := iter(items)):  # An iterator may change an item after it has yielded it.
        values.append(item)
        shared_count = len(shared.values)
        pickled_items.append(pickle_item(item, shared))
        if can_run_code:
            watch = watch or IteratorWatch(function, (items, iterator))
            watch.check_item(shared.values[shared_count:], pickled_items[-1].named_paths)
    if watch:
        watch.check_final_state()
    apply = partial(apply_to_item, function)
    if returns_exceptions:
        apply = partial(apply_or_catch, function, max_value_bytes=_get_value_limit(len(values)))
    common_ids = find_common_generators(pickled_items)
    # Pickling the kernel advances the generators that it reaches.
    states = [
        list_generator_states([generator for generator in item.generators if id(generator) not in common_ids])
        for item in pickled_items
    ]
    watched_ids = {key: key in common_ids for item in pickled_items for key in item.mutable_objects}
    kernel = pack_watched_object(partial(apply, tuple(shared.values)), watched_ids)
    if forced_ids := {key for key, is_shared in watched_ids.items() if is_shared}:
        indices = [
            index
            for index, item in enumerate(pickled_items)
            if not forced_ids.isdisjoint(item.mutable_objects)
        ]
        if can_run_code and not isinstance(items, Sequence):
            indices = [
                index for index in indices if _is_unchanged(values[index], pickled_items[index], shared)
            ]
        shared.forced_ids = forced_ids
        for index in indices:
            pickled_items[index] = pickle_item(values[index], shared, states[index])
        kernel = pack_object(partial(apply, tuple(shared.values)))
    return kernel, pickled_items


def _get_value_limit(item_count: int) -> int:
    """Return max_value_bytes for one returned exception. Every item can fail, and the client holds all."""
    item_bytes = MAX_VALUE_BYTES // max(1, item_count)
    return min(max(item_bytes, MAX_INLINE_VALUE_BYTES), MAX_RESULT_BYTES - MAX_ENCODED_BYTES)


def _can_run_code(items: Any) -> bool:
    """Return False if iterating over items certainly calls no function of the user."""
    if type(items) in _WRAPPING_ITERATOR_TYPES:
        sources = [item for item in items.__reduce__()[1] if type(item) is not int]
        return any(map(_can_run_code, sources))
    is_container = isinstance(items, Sized) and type(items).__module__ in ("builtins", "numpy")
    return not (is_container or type(items) in _PLAIN_ITERATOR_TYPES)


def _is_unchanged(value: object, item: PickledItem, shared: SharedObjects) -> bool:
    if item.generators or (data := pickle_item(value, shared).data) == item.data:
        return True
    if pickle_item(value, shared).data != data:
        raise pickle.PicklingError(
            f"an item of type {type(value).__name__} shares objects with the function, and has another "
            "pickle each time, so a change by its iterator cannot be detected. Pass list(items)"
        )
    if any(map(is_callback_registry, item.mutable_objects.values())):
        # A call would draw on a copy of the figure that the function captures.
        raise pickle.PicklingError(
            f"an item of type {type(value).__name__} holds a Matplotlib object, shares objects with the "
            "function, and has changed since its iterator yielded it. Pass list(items)"
        )
    return False


def encode_item(index: int, pickled_item: bytes) -> bytes:
    return index.to_bytes(INDEX_BYTES) + pickled_item


def encode_result(result: object) -> bytes:
    """Return the pickle and then each large buffer. Each is preceded by its length and by padding."""
    # Classes travel by value if cloudpickle accepts them, because the client may have freed its originals.
    with suppress(pickle.PicklingError, TypeError, AttributeError):
        return _encode_with_pickler(ResultPickler, result)
    return _encode_with_pickler(ClassReferencePickler, result)


@cache
def _add_nan_references(pickler_type: Any) -> type[ResultPickler]:
    """Return a subclass that keeps the identity of np.nan and math.nan, at the cost of a call per object."""

    def identify_nan(_: object, value: object) -> bool | None:
        return value is np.nan if value is np.nan or value is math.nan else None

    return type(pickler_type.__name__, (pickler_type,), {"persistent_id": identify_nan})


def _encode_with_pickler(pickler_type: Any, result: object) -> bytes:
    buffers: list[memoryview] = []

    def is_in_band(buffer: pickle.PickleBuffer) -> bool:
        if (view := buffer.raw()).nbytes >= MIN_SEPARATE_BUFFER_BYTES:
            buffers.append(view)
        return view.nbytes < MIN_SEPARATE_BUFFER_BYTES

    pickler_type(file := io.BytesIO(), is_in_band).dump(result)
    data: Any = file.getvalue()
    if _PICKLED_NAN in data:
        buffers.clear()
        _add_nan_references(pickler_type)(file := io.BytesIO(), is_in_band).dump(result)
        data = file.getvalue()
    parts, offset = [_LENGTH.pack(len(data)), data], _LENGTH.size + len(data)
    for view in buffers:
        header = _LENGTH.pack(len(view)) + bytes(-(offset + _LENGTH.size) % BUFFER_ALIGNMENT)
        parts += header, view
        offset += len(header) + len(view)
    return b"".join(parts)


def decode_result(data: bytes | memoryview) -> Any:
    """The inverse of encode_result. The object may use data, if that is writable."""
    view = memoryview(data)
    pickle_stop = offset = _LENGTH.size + _LENGTH.unpack_from(view)[0]
    if view.readonly and offset < len(view):
        view = np.frombuffer(view, np.uint8).copy().data
    buffers = []
    while offset < len(view):
        start = offset + _LENGTH.size + -(offset + _LENGTH.size) % BUFFER_ALIGNMENT
        offset = start + _LENGTH.unpack_from(view, offset)[0]
        buffers.append(view[start:offset])
    return load_in_client(view[_LENGTH.size : pickle_stop], buffers)


class CaughtError(NamedTuple):
    """The result of a call that has raised. Unlike a pickle, data has the traceback and the causes."""

    data: bytes


class UnlimitedResult(NamedTuple):
    """A result to which MAX_RESULT_BYTES does not apply."""

    value: Any


def apply_or_catch(
    function: Callable[[Any], Any],
    shared_values: Sequence[Any],
    encoded_item: NDArray[np.uint8],
    max_value_bytes: int,
) -> NDArray[np.bool_]:
    """Like apply_to_item, with a CaughtError as the result if function raises an Exception."""

    def call_function(item: Any) -> Any:
        try:
            return function(item)
        except Exception as error:
            result = CaughtError(encode_exception(unwrap_frozen_error(error), "", max_value_bytes))
            traceback.clear_frames(error.__traceback__)
            return result

    return apply_to_item(call_function, shared_values, encoded_item)


def apply_to_item(
    function: Callable[[Any], Any], shared_values: Sequence[Any], encoded_item: NDArray[np.uint8]
) -> NDArray[np.bool_]:
    """Send the encoded (index of the item, result, states of its generators).

    A node keeps that under the name of the returned tile.
    """
    index = int.from_bytes(encoded_item.data[:INDEX_BYTES])
    item, generators, named_paths = load_item(encoded_item[INDEX_BYTES:].tobytes(), shared_values)
    record_named_files(named_paths)
    result = function(item)
    data = encode_result((index, result, [state for _, state in list_generator_states(generators)]))
    if len(data) > MAX_RESULT_BYTES and type(result) is not UnlimitedResult:
        raise ValueError(
            f"the result of item {index} takes {len(data):,} bytes, above the limit of {MAX_RESULT_BYTES:,}; "
            "use map_blocks for results that are arrays, or write them to a file"
        )
    send_result(data)
    return np.ones(1, bool)
