"""Copies the entries of a function of functools.lru_cache, which has no interface for them.

Stored array descriptions can name the public functions of this module.
"""

import gc
import math
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Container
from contextvars import ContextVar
from copy import copy
from functools import lru_cache, partial, update_wrapper
from types import FunctionType, ModuleType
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
from reorder.user_code.object_graph import SCALAR_TYPES
from reorder.user_code.purity import is_stateless
from reorder.user_code.task_scope import get_task_scope
from reorder.user_code.user_modules import find_imported_names, is_installed_module, is_user_code

MAX_PLAIN_OBJECTS = 8192
MAX_SENT_BYTES = 24 << 20
"""Of the entries of one cache that a task can compute again and compare."""

Entry = tuple[tuple[Any, ...], dict[str, Any], Any]
"""The arguments, the keywords and the result of a call."""
entry_filter = ContextVar[Callable[[Entry], bool] | None]("entry_filter", default=None)
"""An entry for which it returns False is not sent."""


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
    values = (*global_values.values(), *cell_values.values())
    return [value for value in values if value is not np and value is not math]


def _is_pure(function: object) -> bool:
    """A new call then has the same result."""
    return type(function) is FunctionType and not _list_variables(function) and is_stateless(function)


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
    entries = list(filter(entry_filter.get(), entries))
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


def _repeat_call(function: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> None:
    """The globals of function already have the effects of the client's call, so undo those of this one."""
    namespace = dict(getattr(function, "__globals__", {}))
    functions, copies = [function], list[tuple[Any, Any]]()
    for helper in functions:  # The loop appends to the list.
        for _, item in walk_members(_list_variables(helper)) if type(helper) is FunctionType else ():
            if type(item) in (dict, list, set, defaultdict, OrderedDict):
                copies.append((item, copy(item)))
            elif type(item) is FunctionType and item.__globals__ is helper.__globals__:
                functions += [] if item in functions else [item]
    function(*arguments, **keywords)
    getattr(function, "__globals__", {}).update(namespace)
    for item, original in copies:
        item.clear()
        (item.extend if isinstance(item, list) else item.update)(original)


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
        if type(sent) is RepeatedCall:
            _repeat_call(function, arguments, keywords)
            return results.pop().result
        result = function(*arguments, **keywords)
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
