"""Caches of functions of grids. A grid with many runs is slow to hash, and too large to keep by count.

See journal/decisions/planning-cost.md.
"""

from collections.abc import Callable
from functools import lru_cache
from sys import getrefcount
from typing import Any, Generic, TypeVar, cast

MAX_HASHED_RUNS = 64
"""A partition with more runs is long."""

MAX_UNUSED_RUNS = 1 << 13
"""The caches release their dead partitions whenever long ones with this many runs have been added."""

_Function = TypeVar("_Function", bound=Callable[..., Any])
_Value = TypeVar("_Value")
_clear_functions: list[Callable[[], None]] = []


def cache_by_grid(maxsize: int) -> Callable[[_Function], _Function]:
    """Like lru_cache, for a function that runs once per stage and whose key or result can be long."""

    def decorate(function: _Function) -> _Function:
        _clear_functions.append((cached := lru_cache(maxsize)(function)).cache_clear)
        return cast(_Function, cached)

    return decorate


def cache_short_grids(maxsize: int, is_long: Callable[..., bool]) -> Callable[[_Function], _Function]:
    """Like lru_cache, for a function that runs per task or tile. It is not cached if is_long(*arguments)."""

    def decorate(function: _Function) -> _Function:
        cached = lru_cache(maxsize)(function)
        return cast(_Function, lambda *arguments: (function if is_long(*arguments) else cached)(*arguments))

    return decorate


class LongPartitionCache(Generic[_Value]):
    """Keeps a value per partition, by identity, while another object refers to that partition."""

    def __init__(self, make_value: Callable[[Any], _Value]) -> None:
        self._make_value = make_value
        self._entries: dict[int, tuple[Any, _Value]] = {}
        self._added_run_count = 0

    def get_value(self, runs: tuple[Any, ...]) -> _Value:
        if (entry := self._entries.get(id(runs))) is None:
            self._added_run_count += len(runs)
            if self._added_run_count > MAX_UNUSED_RUNS:
                self._release_dead_entries()
            entry = self._entries[id(runs)] = (runs, self._make_value(runs))
        return entry[1]

    def _release_dead_entries(self) -> None:
        self._added_run_count = 0
        for clear_cache in _clear_functions:
            clear_cache()
        unreferenced_entry = (object(),)
        for key, entry in self._entries.copy().items():
            if getrefcount(entry[0]) <= getrefcount(unreferenced_entry[0]):
                self._entries.pop(key, None)
