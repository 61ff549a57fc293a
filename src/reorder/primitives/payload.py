"""Pickled functions and constants inside a descriptor. Nodes carry them without unpickling."""

import pickle
import struct
from collections.abc import Hashable
from contextlib import suppress
from functools import lru_cache, reduce
from hashlib import blake2b
from typing import Any

from msgspec import msgpack
from msgspec.structs import replace

from reorder.primitives.stored_names import register_stored_names
from reorder.user_code.class_loading import load_with_protection
from reorder.user_code.classification import CodeManifest, merge_manifests
from reorder.user_code.code_pickling import pickle_with_modules
from reorder.user_code.function_keys import make_function_key
from reorder.user_code.item_pickling import copy_object_array
from reorder.user_code.number_arguments import bind_numbers, split_numbers
from reorder.user_code.platform_patches import get_platform_watch
from reorder.user_code.setup_changes import has_numpy_replacement
from reorder.user_code.task_scope import get_task_scope

MAX_INLINE_BYTES = 4096
MAX_PACKED_FUNCTIONS = 256
LOADED_PAYLOAD_SECONDS = 60.0
REFERENCE_PREFIX = b"#"
DIGEST_BYTES = 16

_TRAILER = struct.Struct("<Ic")
"""A manifest follows the pickle, where pickle.loads ignores it, and ends with its length and the marker."""
_MANIFEST_MARKER = b"M"
_decode_manifest = lru_cache(maxsize=64)(msgpack.Decoder(CodeManifest).decode)


class Payload:
    """An object captured by value. One above MAX_INLINE_BYTES travels once and is then named by digest."""

    __slots__ = ("_digest", "data")

    def __init__(self, data: bytes, digest: bytes | None = None) -> None:
        self.data = data
        self._digest = digest

    def get_digest(self) -> bytes:
        if self._digest is None:
            self._digest = REFERENCE_PREFIX + blake2b(self.data, digest_size=DIGEST_BYTES).digest()
        return self._digest

    def get_manifest(self) -> CodeManifest | None:
        """Return None unless pack_object made this payload. Its data must not be an unresolved digest."""
        if not self.data.endswith(_MANIFEST_MARKER):
            return None
        return _decode_manifest(self.data[_find_manifest_offset(self.data) : -_TRAILER.size])

    def load(self) -> Any:
        """Return the object. It is shared between callers and must not be mutated.

        The task of a user's function gets its own copy of a result of pack_object.
        """
        if (scope := get_task_scope()) is not None and self.data.endswith(_MANIFEST_MARKER):
            if self.data not in scope.loaded_objects:
                scope.loaded_objects[self.data] = pickle.loads(self.data)
            return scope.loaded_objects[self.data]
        return _load_small(self.data) if len(self.data) <= MAX_INLINE_BYTES else _load_large(self.data)


class IndexPayload(Payload):
    """Non-negative int64 values, not a pickle. The stages of a launch share them, and nodes resolve them."""

    __slots__ = ()


def is_reference(data: bytes) -> bool:
    """Return whether data is a digest. No pickle has its prefix, and no index array has its length."""
    return len(data) == len(REFERENCE_PREFIX) + DIGEST_BYTES and data.startswith(REFERENCE_PREFIX)


class _ObjectArrayPayload(Payload):
    """In the client, it keeps its loaded elements, which the cache of Payload.load would evict."""

    __slots__ = ("_values",)

    def __init__(self, data: bytes, values: object) -> None:
        super().__init__(data)
        self._values = values

    def load(self) -> Any:
        return self._values


register_stored_names()
_packed_functions: dict[Hashable, Payload] = {}
_load_small = lru_cache(maxsize=4096)(load_with_protection)
_load_large = lru_cache(maxsize=8)(load_with_protection)


class PayloadExpiry:
    """Each launch that reads or writes a new store adds a source or sink, which no later launch loads."""

    def __init__(self, now: float) -> None:
        self._clear_time = now

    def clear_cache_if_due(self, now: float) -> None:
        """Forget the objects of inline payloads every LOADED_PAYLOAD_SECONDS. Call this between tasks."""
        if now - self._clear_time >= LOADED_PAYLOAD_SECONDS:
            self._clear_time = now
            _load_small.cache_clear()


def pack_object(value: object) -> Payload:
    """Capture any object, including a lambda or a function of a notebook or of the user's own modules."""
    key = make_function_key(value)
    return _check_patches(_pickle_object(value) if key is None else _pack_cached(key, value))


def pack_object_array(values: object) -> Payload:
    """Like pack_object, but keep a copy that refers to the user's code, which each launch pickles again."""
    copy = None
    with suppress(Exception):  # pack_object or the first use of the array raises the error.
        copy = copy_object_array(values)  # pack_object advances the generators among the elements.
    payload = pack_object(values)
    manifest = payload.get_manifest()
    has_code = manifest is not None and manifest.has_user_code
    return _ObjectArrayPayload(payload.data, copy) if has_code and copy is not None else payload


def pack_watched_object(value: object, watched_ids: dict[int, bool]) -> Payload:
    """Like pack_object for a value that is not stateless. watched_ids is as in pickle_with_modules."""
    if not watched_ids:
        return pack_object(value)
    return _append_manifest(*pickle_with_modules(value, watched_ids=watched_ids))


def pack_kernel(kernel: object) -> Payload:
    """Like pack_object, but reuse the pickle of a kernel that differs only in its numeric arguments."""
    template, numbers = split_numbers(kernel)
    if not numbers:
        return pack_object(kernel)
    if (key := make_function_key(template)) is None:
        return _check_patches(_pickle_object(kernel))
    data = _check_patches(_pack_cached(key, template)).data
    offset = _find_manifest_offset(data)
    return Payload(bind_numbers(data[:offset], numbers) + data[offset:])


def _check_patches(payload: Payload) -> Payload:
    """A function is not stateless while the program has replaced a part of NumPy that it calls."""
    manifest = payload.get_manifest()
    if (
        manifest
        and not manifest.can_change_process
        and ((manifest.platform_globals and get_platform_watch(manifest).patches) or has_numpy_replacement())
    ):
        data = payload.data[: _find_manifest_offset(payload.data)]
        return _append_manifest(data, replace(manifest, is_stateless=False, can_change_process=True))
    return payload


def copy_manifest(source: Payload, target: Payload) -> Payload:
    """Return the pickle of target with the manifest of source."""
    return Payload(target.data + source.data[_find_manifest_offset(source.data) :])


def _find_manifest_offset(data: bytes) -> int:
    end = len(data) - _TRAILER.size
    return end - int(_TRAILER.unpack_from(data, end)[0])


def _pack_cached(key: Hashable, value: object) -> Payload:
    if (payload := _packed_functions.get(key)) is None:
        if len(_packed_functions) >= MAX_PACKED_FUNCTIONS:
            _packed_functions.clear()
        payload = _pickle_object(value)
        # The key does not cover a module that travels as source.
        if (manifest := payload.get_manifest()) and not (manifest.sources or manifest.has_indirect_values):
            _packed_functions[key] = payload
    return payload


def clear_packed_functions() -> None:
    """Call this after a setup: a pickle may name a function that the setup has replaced."""
    _packed_functions.clear()


def _pickle_object(value: object) -> Payload:
    return _append_manifest(*pickle_with_modules(value))


def add_libraries(kernel: Payload, arguments: list[Payload]) -> Payload:
    """Return kernel with a manifest that covers the Python objects that it receives in arguments.

    It is never stateless: the objects' operators can depend on settings, as those of Decimal do.
    """
    if (manifest := kernel.get_manifest()) is None:
        return kernel
    trailers = {item.data[_find_manifest_offset(item.data) :] for item in arguments}
    manifests = [item for data in sorted(trailers) if (item := Payload(data).get_manifest())]
    manifest = reduce(merge_manifests, manifests, replace(manifest, is_stateless=False))
    return _append_manifest(kernel.data[: _find_manifest_offset(kernel.data)], manifest)


def _append_manifest(data: bytes, manifest: CodeManifest) -> Payload:
    manifest_data = msgpack.encode(manifest)
    return Payload(b"".join([data, manifest_data, _TRAILER.pack(len(manifest_data), _MANIFEST_MARKER)]))


def pack_importable(value: object) -> Payload:
    """Capture an object that contains only data and importable functions. Faster than pack_object."""
    return Payload(pickle.dumps(value, protocol=5))
