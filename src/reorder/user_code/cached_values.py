"""The values that an installed package computes on demand, and that the program may have changed since."""

from inspect import CO_VARARGS, CO_VARKEYWORDS
from types import FunctionType
from typing import Any, NamedTuple

import numpy as np
from xxhash import xxh3_128

from reorder.user_code.cache_entries import Entry, list_plain_data, read_cache_entries
from reorder.user_code.object_graph import (
    CACHED_FUNCTION_TYPE,
    Marker,
    Site,
    iterate_objects,
    make_module_site,
)
from reorder.user_code.value_identity import identify_keys, identify_value, is_process_number

MAX_CACHED_TABLES = 64


class ExpectedValue(NamedTuple):
    """Stands for a value that is too large to send. An executor computes its own, and compares the two."""

    digest: bytes


def compute_deep_digest(value: object) -> bytes:
    """Return a digest that is equal for equal values in different processes."""
    digests, seen = [], dict[int, object]()
    site = make_module_site("")
    objects = list(iterate_objects(value, site, seen, follows_code=False))
    for item, members, _ in objects or [(value, None, site)]:
        texts = [
            f"{key}={identify_value(member, id(member) in seen)}"
            for key, member in zip(identify_keys(members or {}), (members or {}).values(), strict=True)
            if not is_process_number(member)
        ]
        digests.append(xxh3_128(ascii((identify_value(item, members is not None), sorted(texts))).encode()))
    return xxh3_128(b"".join(sorted({item.digest() for item in digests}))).digest()


def make_mismatch_error(site: Site) -> RuntimeError:
    return RuntimeError(
        f"{site.module_name}.{site.global_name} is too large to send to the nodes, and the value that the "
        "package computed for it there differs from the client's. If the program has changed it, make that "
        "change inside the function, or pass the value as an argument"
    )


def _is_cached_function(value: Any) -> bool:
    return type(value) is CACHED_FUNCTION_TYPE and type(getattr(value, "__wrapped__", None)) is FunctionType


def is_cached_getter(value: Any) -> bool:
    """Return whether value is a cached function without parameters, such as one that returns settings."""
    if not _is_cached_function(value):
        return False
    code = value.__wrapped__.__code__
    is_variadic = code.co_flags & (CO_VARARGS | CO_VARKEYWORDS)
    return not (code.co_argcount or code.co_kwonlyargcount or code.co_freevars or is_variadic)


def read_cached_result(getter: Any) -> Any:
    return getter() if getter.cache_info().currsize else Marker.ABSENT


def write_cached_result(getter: Any, value: Any) -> None:
    write_cached_entries(getter, [] if value is Marker.ABSENT else [((), {}, value)])


def has_cached_tables(value: Any) -> bool:
    """Return whether value is a cached function with parameters whose entries can be written."""
    return _is_cached_function(value) and not (value.__wrapped__.__closure__ or is_cached_getter(value))


def read_cached_tables(function: Any) -> list[Entry]:
    """A copy of any other result could differ from the objects that the package compares it with."""
    entries = read_cache_entries(function) if function.cache_info().currsize <= MAX_CACHED_TABLES else []
    return [entry for entry in entries if type(entry[2]) in (dict, list) and _is_plain_data(entry)]


def _is_plain_data(value: object) -> bool:
    items = list_plain_data(value)
    return items is not None and not any(
        type(item) is np.ndarray or is_process_number(item) for item in items
    )


def write_cached_entries(cached_function: Any, entries: list[Entry]) -> None:
    """The cache has no interface for writing, so its function returns each result for one call."""
    cached_function.cache_clear()
    function = cached_function.__wrapped__
    code, defaults = function.__code__, function.__kwdefaults__
    try:
        for arguments, keywords, result in entries:
            function.__code__, function.__kwdefaults__ = _return_argument.__code__, {"_cached_result": result}
            cached_function(*arguments, **keywords)
    finally:
        function.__code__, function.__kwdefaults__ = code, defaults


def _return_argument(*arguments: object, _cached_result: object, **keywords: object) -> object:
    return _cached_result
