"""Separates the numbers among a function's arguments, so that a loop which varies them pickles it once.

A number has no identity and no part in a CodeManifest, so the function is the same with any other number.
"""

import io
import pickle
from collections.abc import Callable, Iterable
from functools import cache, partial
from typing import Any

from reorder.user_code.code_loading import load_separately
from reorder.user_code.function_keys import NUMBER_TYPES
from reorder.user_code.purity import ADAPTER_ATTRIBUTE
from reorder.user_code.reductions import PickledCall
from reorder.user_code.substitutes import substitute_nan


def split_numbers(function: object) -> tuple[object, list[Any]]:
    """Return a copy of function with 0 for each number that a partial or adapter binds, and those numbers."""
    numbers: list[Any] = []

    def take_number(number: Any) -> int:
        numbers.append(number)
        return 0

    return _replace_numbers(function, take_number), numbers


def bind_numbers(data: bytes, numbers: list[Any]) -> bytes:
    """Return the pickle of the argument of split_numbers, given the pickle of its first result."""
    return pickle.dumps(PickledCall(_load_with_numbers, data, list(map(substitute_nan, numbers))), protocol=5)


def load_functions(pickles: Iterable[bytes]) -> list[Any]:
    """Unpickle each of pickles with its own globals, since they come from different lines.

    Those that differ only in their bound numbers share one function.
    """
    load_with_numbers = partial(_load_with_numbers, load=cache(load_separately))

    class SharingUnpickler(pickle.Unpickler):
        def find_class(self, module_name: str, name: str) -> Any:
            value = super().find_class(module_name, name)
            return load_with_numbers if value is _load_with_numbers else value

    return [load_separately(item, lambda data: SharingUnpickler(io.BytesIO(data)).load()) for item in pickles]


def _load_with_numbers(
    data: bytes, numbers: list[Any], load: Callable[[bytes], Any] = pickle.loads
) -> object:
    return _replace_numbers(load(data), partial(next, iter(numbers)))


def _replace_numbers(function: Any, replace_number: Callable[[Any], Any]) -> Any:
    if type(function) is partial and not vars(function):
        values = _replace_items(tuple(function.keywords.values()), replace_number)
        keywords = dict(zip(function.keywords, values, strict=True))
        return partial(function.func, *_replace_items(function.args, replace_number), **keywords)
    if hasattr(type(function), ADAPTER_ATTRIBUTE):
        changes = {
            "function": _replace_numbers(function.function, replace_number),
            "arguments": _replace_items(function.arguments, replace_number),
        }
        return type(function)(**vars(function) | changes)
    return function


def _replace_items(items: tuple[Any, ...], replace_number: Callable[[Any], Any]) -> tuple[Any, ...]:
    return tuple([replace_number(item) if type(item) in NUMBER_TYPES else item for item in items])
