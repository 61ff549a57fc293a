"""Keeps the identity of np.nan, for which a pickler calls no reducer.

Stored array descriptions can name the public functions and classes of this module.
"""

import gc
import io
import math
import pickle
from collections.abc import Iterable
from functools import partial
from types import SimpleNamespace
from typing import Any

import numpy as np

from reorder.user_code.reductions import PickledCall
from reorder.user_code.user_modules import is_user_code

_NAN_IDS = (id(np.nan), id(math.nan))

# Descriptions that release 0.4 stored name these four. They now give plain sets.
CapturedSet = set
fill_set = fill_in_order = set.update


def create_set(elements: tuple[Any, ...], is_frozen: bool) -> set[Any] | frozenset[Any]:
    return frozenset(elements) if is_frozen else set(elements)


def get_nan(is_numpy: bool) -> float:
    return np.nan if is_numpy else math.nan


def substitute_nan(number: object) -> Any:
    return PickledCall(get_nan, number is np.nan) if id(number) in _NAN_IDS else number


class Substitutes:
    """Only the user's own values are searched, not the objects of a library."""

    def __init__(self) -> None:
        self._pending: list[Any] = []
        self._user_values: dict[int, Any] = {}
        self._calls: dict[int, object] = {}
        """By the id of the value that each stands for."""

    def add_user_values(self, values: Iterable[Any]) -> None:
        self._pending += values

    def find_substitute(self, value: Any) -> object:
        if id(value) not in _NAN_IDS:
            return None
        while self._pending and id(value) not in self._user_values:
            if id(item := self._pending.pop()) not in self._user_values:
                self._user_values[id(item)] = item
                self._pending += gc.get_referents(item) if _is_user_container(type(item)) else ()
        if id(value) in self._user_values and id(value) not in self._calls:
            self._calls[id(value)] = substitute_nan(value)
        return self._calls.get(id(value))

    def wrap_pickle(self, data: bytes) -> bytes:
        """Return a plain pickle, given one whose persistent ids are results of find_substitute."""
        return pickle.dumps(PickledCall(load_with_substitutes, data), protocol=5) if self._calls else data


def _is_user_container(value_type: type) -> bool:
    if issubclass(value_type, dict | list | tuple | partial | SimpleNamespace):
        return True
    is_user_type = is_user_code(value_type) or str(value_type.__module__).startswith("reorder.")
    return is_user_type and not issubclass(value_type, type)


class _SubstituteUnpickler(pickle.Unpickler):
    def persistent_load(self, substitute: Any) -> Any:
        return substitute


def load_with_substitutes(data: bytes) -> Any:
    return _SubstituteUnpickler(io.BytesIO(data)).load()
