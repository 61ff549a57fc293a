"""In an executor: finds the changes to the objects of installed packages that one function can reach."""

import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from reorder.user_code.change_detection import ChangeDetector, pause_collection
from reorder.user_code.object_graph import (
    CACHED_FUNCTION_TYPE,
    Key,
    Marker,
    Members,
    Site,
    is_code,
    read_any_members,
)
from reorder.user_code.package_scope import is_inspected_module
from reorder.user_code.reachability import ReachableState

MIN_WRITTEN_OBJECTS = 1000
BYTES_PER_OBJECT = 4096
"""An array counts as one object for each of these."""


class WatchedObject:
    __slots__ = ("members", "site", "value")

    def __init__(self, value: object, members: Members | None, site: Site) -> None:
        """members are those before the running task, or None for a buffer."""
        self.value, self.site = value, site
        self.members = None if members is None else members | _read_class(value)

    def read_members(self) -> Members:
        """Return the present counterpart of members."""
        return read_any_members(self.value) | _read_class(self.value)


def _read_class(value: object) -> Members:
    """An object that initializes itself on demand may assign its class along with its attributes."""
    is_inspected = not is_code(value) and is_inspected_module(type(value).__module__)
    return {"__class__": type(value)} if is_inspected else {}


def list_changed_keys(old: Members, new: Members) -> list[Key]:
    return [key for key in old | new if old.get(key, Marker.ABSENT) is not new.get(key, Marker.ABSENT)]


class ScopeWatch:
    def __init__(self, module_names: tuple[str, ...], names: tuple[str, ...]) -> None:
        self._reachable, self._detector = ReachableState(module_names, names), ChangeDetector()
        self._changed_objects: dict[WatchedObject, None] = {}
        self.miss_counts: dict[Any, int] = {}
        """By function of functools.lru_cache."""
        self.dispatchers: list[Any] = []
        """The results of functools.singledispatch, which cache the implementation for each class."""
        self._module_count = len(sys.modules)
        self._object_count = 0
        self._add_values([])
        self._max_object_count = 2 * self._object_count + MIN_WRITTEN_OBJECTS

    @property
    def is_oversized(self) -> bool:
        """It keeps alive every value that has been written, so it should be made again."""
        return self._object_count > self._max_object_count

    def take_changed_objects(self) -> list[WatchedObject]:
        """Pass the result to accept_changes, after undoing those changes that must not stay."""
        objects, self._changed_objects = self._changed_objects, {}
        return list(objects | dict.fromkeys(self._detector.take_changes()))

    def take_called_functions(self) -> list[Any]:
        """Return the cached functions that have computed a result since the last call."""
        old = self.miss_counts
        self.miss_counts = new = {function: function.cache_info().misses for function in old}
        return [] if old == new else [function for function in old if old[function] != new[function]]

    def accept_changes(self, objects: Iterable[WatchedObject] = ()) -> None:
        """Take the present state for the one before the next task."""
        self._accept_members([*objects, *self.take_changed_objects()], {})

    @contextmanager
    def accept_import(self) -> Iterator[None]:
        """Surround an import with this: what it registers in other modules must stay."""
        self._changed_objects = dict.fromkeys(self.take_changed_objects())
        before = {item: item.read_members() for item in self._changed_objects}
        try:
            yield
        finally:
            object_count = self._object_count
            self._accept_members(self._detector.take_changes(), before)
            self._max_object_count += 2 * (self._object_count - object_count)

    def _accept_members(self, objects: list[WatchedObject], before: dict[WatchedObject, Members]) -> None:
        """Of an object in before, accept only the changes since it had those members."""
        values = []
        for item in objects:
            if item.members is None:
                continue
            new, is_module = item.read_members(), issubclass(type(item.value), ModuleType)
            for key in list_changed_keys(before.get(item, item.members), new):
                if key not in new:
                    item.members.pop(key, None)
                    continue
                item.members[key] = new[key]
                if (
                    not is_module
                    or key in self._reachable.globals[item.site.module_name]
                    or key in self._reachable.names
                ):
                    values.append((new[key], item.site.enter_member(item.value, key)))
        if values or self._module_count != len(sys.modules):
            self._module_count = len(sys.modules)
            self._add_values(values)

    @pause_collection()
    def _add_values(self, values: list[tuple[Any, Site]]) -> None:
        for value, members, site in self._reachable.find_new_objects(*values):
            self._object_count += 1 + (value.nbytes // BYTES_PER_OBJECT if type(value) is np.ndarray else 0)
            if type(value) is not ContextVar:  # Its value ends with the task's context.
                self._detector.watch_object(value, members is not None, WatchedObject(value, members, site))
            if type(value) is CACHED_FUNCTION_TYPE and is_inspected_module(site.module_name):
                self.miss_counts[value] = value.cache_info().misses
            elif type(value) is FunctionType and "_clear_cache" in vars(value):
                self.dispatchers.append(value)
