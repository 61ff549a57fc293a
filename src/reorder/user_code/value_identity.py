"""Describes a value by a text that is equal in every process that has an equal value."""

import io
import pickle
import sys
from collections import Counter
from collections.abc import Iterator
from contextvars import ContextVar
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

import numpy as np
from xxhash import xxh3_128

from reorder.user_code.object_graph import (
    HANDLE_MODULES,
    SCALAR_TYPES,
    WEAK_DICTIONARY_TYPES,
    Members,
    is_code,
    is_generator,
    is_interpreter_container,
    read_members,
)
from reorder.user_code.package_scope import read_namespace
from reorder.user_code.random_streams import is_global_generator

_MIN_ADDRESS = 1 << 40
STANDARD_STREAM_TEXT = "<standard stream>"


def is_process_number(value: object) -> bool:
    """Return whether value is large enough to be an address or a hash, which differ between processes."""
    return type(value) is int and abs(value) >= _MIN_ADDRESS


class _DigestPickler(pickle.Pickler):
    def persistent_id(self, value: Any) -> str | None:
        if is_global_generator(value):
            return "generator"
        if type(value) in (set, frozenset):
            return _identify_key(frozenset(value))
        return identify_value(value) if is_code(value) else None


def compute_value_digest(value: object) -> str:
    """Return an empty string for a value that cannot be pickled."""
    hasher = xxh3_128()
    if type(value) is np.ndarray and not value.dtype.hasobject:
        hasher.update(f"{value.dtype.str}{value.dtype.names}{value.shape}".encode())
        hasher.update(np.ascontiguousarray(value).reshape(-1).view(np.uint8).data if value.nbytes else b"")
        return hasher.hexdigest()
    try:
        item = value.get(None) if type(value) is ContextVar else value
        _DigestPickler(buffer := io.BytesIO(), protocol=5).dump(item)
    except Exception:
        return ""
    hasher.update(buffer.getbuffer())
    return hasher.hexdigest()


def identify_value(value: Any, has_members: bool = False) -> str:
    """Return a text that is equal for equal values in different processes, apart from their members."""
    value_type = type(value)
    if value_type in SCALAR_TYPES:
        return hex(value) if value_type is int else repr(value)
    if value_type is FunctionType:
        code = value.__code__
        is_lambda = code.co_name == "<lambda>"
        constants = [item for item in code.co_consts if type(item) in SCALAR_TYPES] if is_lambda else ()
        body = (
            xxh3_128(ascii((code.co_code, code.co_names, constants)).encode()).hexdigest()
            if is_lambda
            else ""
        )
        return f"{value.__module__}:{value.__qualname__}:{code.co_qualname}{body}"
    if issubclass(value_type, type):
        return f"{value.__module__}:{value.__qualname__}"
    if issubclass(value_type, ModuleType):
        return f"{read_namespace(value).get('__name__')}:"
    if value is sys.__stdout__ or value is sys.__stderr__:
        return STANDARD_STREAM_TEXT
    type_name = identify_value(value_type)
    if has_members or is_interpreter_container(value) or is_generator(value):
        return type_name
    if value_type in WEAK_DICTIONARY_TYPES:
        return f"{type_name}({[item if type(item) in SCALAR_TYPES else None for item in value.values()]})"
    if value_type is BuiltinFunctionType or type_name.startswith(HANDLE_MODULES):
        return f"{type_name}({getattr(value, '__name__', '')})"
    return f"{type_name}({compute_value_digest(value)})"


def identify_keys(members: Members) -> Iterator[Any]:
    """Yield an identifier for each key. Addresses, and objects with equal texts, are numbered."""
    counts = Counter[str]()
    for key in members:
        if type(key) is str:
            yield key
        else:
            counts[text := _identify_key(key[0])] += 1
            yield text, counts[text]


def _identify_key(key: Any) -> str:
    if is_process_number(key):
        return "address"
    if type(key) in (tuple, frozenset):
        return repr((list if type(key) is tuple else sorted)(map(_identify_key, key)))
    return identify_value(key, has_members=not is_code(key) and read_members(key) is not None)
