"""Copies the entries of a function of functools.lru_cache, which has no interface for them.

Stored array descriptions can name the public functions of this module.
"""

import gc
import math
import os
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Container
from contextlib import ExitStack
from contextvars import ContextVar
from copy import copy
from functools import lru_cache, partial, update_wrapper
from types import CellType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import numpy as np

from reorder.user_code.code_facts import analyze_code, get_function_state
from reorder.user_code.handles import (
    compute_fingerprint,
    is_comparable,
    list_xarray_variables,
    measure_pickle,
    walk_members,
)
from reorder.user_code.library_settings import restore_sent_options
from reorder.user_code.object_graph import (
    IMMUTABLE_TYPES,
    SCALAR_TYPES,
    get_attribute_dictionary,
    is_code,
    is_generator,
    read_members,
    write_member,
)
from reorder.user_code.purity import is_deterministic
from reorder.user_code.task_scope import get_task_scope
from reorder.user_code.user_modules import find_imported_names, is_installed_module, is_user_code
from reorder.user_code.value_identity import compute_value_digest

MAX_PLAIN_OBJECTS = 8192
MAX_SENT_BYTES = 24 << 20
"""Of the entries of one cache that a task can compute again and compare."""

Entry = tuple[tuple[Any, ...], dict[str, Any], Any]
"""The arguments, the keywords and the result of a call."""
entry_filter = ContextVar[Callable[[Any, Entry], bool] | None]("entry_filter", default=None)
"""It gets a cached function and one of its entries, and returns whether to send that."""


def read_cache_entries(function: Any) -> list[Entry]:
    """A key is one int or str, or the arguments, a marker with the keywords, and if typed their types."""
    if not function.cache_info().currsize:
        return []
    referents, entries = gc.get_referents(function), []
    # The keys and results of a bounded cache precede these two.
    *_, marker = (item for item in referents if type(item) is object)
    *_, cache = (item for item in referents if type(item) is dict and item is not vars(function))
    for key in list(cache):
        items = key if type(key) is tuple else (key,)
        index = next((index for index, item in enumerate(items) if item is marker), None)
        if function.cache_parameters()["typed"]:
            items = items[: len(items) // 2 if index is None else (2 * len(items) - index + 1) // 3]
        arguments, pairs = items[:index], () if index is None else items[index + 1 :]
        keywords = dict(zip(pairs[::2], pairs[1::2], strict=True))
        if key in cache:  # Otherwise the hash of an argument has changed.
            entries.append((arguments, keywords, function(*arguments, **keywords)))
    return entries


def list_plain_data(value: object) -> list[Any] | None:
    """Return value and its parts, or None unless it is a few numbers, strings and arrays in containers."""
    items: list[Any] = [value]
    for item in items:
        if type(item) in (dict, list, tuple) and len(items) + len(item) <= MAX_PLAIN_OBJECTS:
            items += [*item, *item.values()] if type(item) is dict else item
        elif type(item) is np.ndarray or issubclass(type(item), np.generic):
            if item.dtype.hasobject:
                return None
        elif type(item) not in SCALAR_TYPES:
            return None
    return items


class UnsentResult(NamedTuple):
    """A task calls the function again for this entry, and raises if the result has another fingerprint."""

    fingerprint: bytes
    attributes: dict[str, Any]
    """The picklable ones of an instance of the user's class. They replace those of the new result."""
    is_loaded: bool
    """Whether all its xarray objects are in memory. A new result may still be lazy."""


class RepeatedCall(NamedTuple):
    """The entry may only record an effect on a library. A task repeats the call, and then returns result."""

    result: object


def _is_marker(result: object) -> bool:
    return result is None or result is True or (type(result) is str and not result)


def _list_variables(function: FunctionType) -> list[Any]:
    code = function.__code__
    _, global_values, cell_values, _ = get_function_state(function, analyze_code(code, code.co_filename))
    return [x for x in (*global_values.values(), *cell_values.values()) if x is not np and x is not math]


def _is_pure(function: object) -> bool:
    """A new call then has the same result."""
    return type(function) is FunctionType and not _list_variables(function) and is_deterministic(function)


def _names_library(function: object) -> bool:
    """Return whether function uses an installed module other than NumPy and math."""
    if type(function) is not FunctionType or find_imported_names(function.__code__, None):
        return True
    return any(
        is_installed_module(value.__name__ if type(value) is ModuleType else getattr(value, "__module__", ""))
        for value in _list_variables(function)
        if callable(value) or type(value) is ModuleType
    )


def select_sent_entries(cached_function: Any, known_ids: Container[int] = ()) -> list[Entry]:
    """A result may be an UnsentResult or a RepeatedCall. Tasks have their own objects for known_ids."""
    entries = read_cache_entries(cached_function) if get_task_scope() is None else []
    if is_sent := entry_filter.get():
        entries = [entry for entry in entries if is_sent(cached_function, entry)]
    if entries and _is_pure(cached_function.__wrapped__):
        entries = [entry for entry in entries if type(entry[2]) not in SCALAR_TYPES]
    if entries and _names_library(cached_function.__wrapped__):
        entries = [
            (arguments, keywords, RepeatedCall(result) if _is_marker(result) else result)
            for arguments, keywords, result in entries
        ]
    if measure_pickle(entries, known_ids, MAX_SENT_BYTES) <= MAX_SENT_BYTES:
        return entries
    sent_entries, remaining_bytes = list[Entry](), float(MAX_SENT_BYTES)
    for arguments, keywords, result in entries:
        byte_count = measure_pickle((arguments, keywords, result), known_ids)
        if byte_count <= remaining_bytes or (byte_count < math.inf and not is_comparable(result)):
            remaining_bytes -= byte_count
            sent_entries.append((arguments, keywords, result))
        elif measure_pickle((arguments, keywords), known_ids) < math.inf:  # Or no task has the arguments.
            members = getattr(result, "__dict__", {}) if is_user_code(type(result)) else {}
            sent = {key: item for key, item in members.items() if measure_pickle(item, known_ids) < math.inf}
            unsent = UnsentResult(compute_fingerprint(result), sent, byte_count < math.inf)
            sent_entries.append((arguments, keywords, unsent))
    return sent_entries


def _repeat_call(function: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    """The user's objects already have the effects of the client's call, so undo those of this one."""
    items: list[Any] = [function, *arguments, *keywords.values()]
    visited_ids, digests = set[int](), list[tuple[Any, str]]()
    with ExitStack() as stack:
        for item in items:  # The loop appends to the list.
            if type(item) in SCALAR_TYPES or id(item) in visited_ids:
                continue
            visited_ids.add(id(item))
            if type(item) is FunctionType and is_user_code(item):
                stack.callback(item.__globals__.update, dict(item.__globals__))
                items += [*_list_variables(item), *(item.__closure__ or ())]
            if type(item) is np.ndarray and item.flags.writeable:
                stack.callback(np.copyto, item, item.copy())
            elif type(item) in (dict, list, set, deque, defaultdict, OrderedDict):
                stack.callback(getattr(item, "update", None) or item.extend, copy(item))
                stack.callback(item.clear)
                items += item.values() if isinstance(item, dict) else item
            elif not (is_code(item) or is_generator(item) or type(item) is CellType):
                digests.append((item, compute_value_digest(item)))
            members: Any = read_members(item) if type(item) in (*IMMUTABLE_TYPES, CellType) else {}
            if is_user_code(item) or is_user_code(type(item)) or type(item) in (SimpleNamespace, os._Environ):
                members = {key: x for key, x in get_attribute_dictionary(item).items() if key[:2] != "__"}
                items.append(type(item))
            for name, member in members.items():
                items.append(member)
                if type(item) not in IMMUTABLE_TYPES:
                    stack.callback(write_member, item, name, member)
        stack.enter_context(restore_sent_options(is_in_task=True))
        result = function(*arguments, **keywords)
    for item, digest in digests:
        if compute_value_digest(item) != digest:
            raise RuntimeError(
                f"a task has repeated the cached call of {function.__qualname__}, which has changed a "
                f"{type(item).__qualname__} a second time. Make that change outside the cached function"
            )
    return result


def create_fillable_cache(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    return update_wrapper(lru_cache(**parameters)(partial(function)), function)


def fill_cache(cached_function: Any, state: tuple[list[Entry], dict[str, Any]]) -> None:
    """Make the partial that cached_function calls on a miss return the results of the client's entries."""
    (entries, attributes), function = state, cached_function.__wrapped__
    vars(cached_function).update(attributes)
    type(cached_function).cache_clear(cached_function)  # The source of its module may have called it.
    if not entries:
        return
    get_results = lru_cache(None, cached_function.cache_parameters()["typed"])(lambda *_, **__: list[Any]())

    def find_result(*arguments: Any, **keywords: Any) -> Any:
        while entries:  # Before the first call, an argument may be too incomplete to be hashed.
            entry = entries.pop()
            get_results(*entry[0], **entry[1]).append(entry[2])
        if not (results := get_results(*arguments, **keywords)):
            return function(*arguments, **keywords)
        if type(sent := results[0]) not in (RepeatedCall, UnsentResult):
            return results.pop()
        result = _repeat_call(function, arguments, keywords)
        if type(sent) is RepeatedCall:
            return results.pop().result
        if sent.attributes:
            vars(result).update(sent.attributes)
        for _, item in walk_members(result) if sent.is_loaded else ():
            if list_xarray_variables(item):
                item.load()
        if compute_fingerprint(result) != sent.fingerprint:
            raise RuntimeError(
                f"{function.__qualname__} returned another value in a task than the client has cached, which "
                f"cannot be pickled in MAX_SENT_BYTES={MAX_SENT_BYTES}. Call its cache_clear() before the "
                "launch, or pass the part that the function needs as an argument"
            )
        results.clear()
        return result

    def clear_cache() -> None:
        entries.clear()
        get_results.cache_clear()
        type(cached_function).cache_clear(cached_function)

    target: Any = [item for item in gc.get_referents(cached_function) if type(item) is partial][-1]
    target.__setstate__((find_result, (), None, None))
    cached_function.cache_clear = clear_cache
