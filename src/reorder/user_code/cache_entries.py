"""Copies the entries of a function of functools.lru_cache, which has no interface for them.

Stored array descriptions can name the public functions of this module.
"""

import gc
import math
from collections.abc import Callable
from functools import lru_cache, partial, update_wrapper
from types import FunctionType
from typing import Any

import numpy as np

from reorder.user_code.code_facts import analyze_code, get_function_state
from reorder.user_code.object_graph import SCALAR_TYPES
from reorder.user_code.purity import is_stateless
from reorder.user_code.user_modules import find_imported_names

MAX_SENT_ENTRIES = 1024
MAX_SENT_OBJECTS = 8192
MAX_SENT_BYTES = 8 << 20

Entry = tuple[tuple[Any, ...], dict[str, Any], Any]
"""The arguments, the keywords and the result of a call."""


def read_cache_entries(function: Any) -> list[Entry]:
    """A key is one int or str, or the arguments, a marker with the keywords, and if typed their types."""
    if not 0 < function.cache_info().currsize <= MAX_SENT_ENTRIES:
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
        if type(item) in (dict, list, tuple) and len(items) + len(item) <= MAX_SENT_OBJECTS:
            items += [*item, *item.values()] if type(item) is dict else item
        elif type(item) is np.ndarray or issubclass(type(item), np.generic):
            if item.dtype.hasobject:
                return None
        elif type(item) not in SCALAR_TYPES:
            return None
    return items


def select_sent_entries(cached_function: Any) -> list[Entry]:
    """Each task calls the function for any other result, which may be a handle or stand for an effect."""
    function = cached_function.__wrapped__
    if type(function) is not FunctionType or not cached_function.cache_info().currsize:
        return []
    code = function.__code__
    _, global_values, cell_values, _ = get_function_state(function, analyze_code(code, code.co_filename))
    variables = [
        value
        for value in (*global_values.values(), *cell_values.values())
        if value is not np and value is not math
    ]
    if find_imported_names(code, None) or not list_plain_data(variables):
        return []  # It may configure a library, and that effect would not travel with its result.
    is_repeatable = not variables and is_stateless(function)
    entries, byte_count = [], 0
    for entry in read_cache_entries(cached_function):
        if not (items := list_plain_data(entry)):
            continue
        is_mutable = any(type(item) in (dict, list, np.ndarray) for item in list_plain_data(entry[2]) or ())
        if is_mutable or not is_repeatable:
            entries.append(entry)
            byte_count += sum(
                len(item) if type(item) in (str, bytes) else getattr(item, "nbytes", 8) for item in items
            )
    return entries if byte_count <= MAX_SENT_BYTES else []


def create_fillable_cache(function: Callable[..., Any], parameters: dict[str, Any]) -> Any:
    return update_wrapper(lru_cache(**parameters)(partial(function)), function)


def fill_cache(cached_function: Any, state: tuple[list[Entry], dict[str, Any]]) -> None:
    """cached_function is a result of create_fillable_cache. Its partial returns each result for one call."""
    target: Any = [item for item in gc.get_referents(cached_function) if type(item) is partial][-1]
    (entries, attributes), target_state = state, target.__reduce__()[2]
    vars(cached_function).update(attributes)
    for arguments, keywords, result in entries:
        target.__setstate__((lambda result, /, *_, **__: result, (result,), None, None))
        cached_function(*arguments, **keywords)
    target.__setstate__(target_state)
