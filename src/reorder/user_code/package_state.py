"""In an executor: gives the installed packages the client's state, and undoes the changes of tasks.

See journal/package-state.md.
"""

import pickle
import sys
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from enum import Enum, IntEnum
from functools import lru_cache
from importlib import import_module
from importlib.machinery import EXTENSION_SUFFIXES
from types import ModuleType
from typing import Any, NamedTuple
from weakref import WeakSet

from reorder.user_code.classification import CodeManifest
from reorder.user_code.object_graph import (
    CACHED_FUNCTION_TYPE,
    SCALAR_TYPES,
    SEQUENCE_TYPES,
    ChangeDetector,
    Key,
    Marker,
    Members,
    Site,
    has_generator,
    identify_keys,
    is_code,
    list_contents,
    read_any_members,
    read_members,
    write_contents,
    write_member,
)
from reorder.user_code.package_changes import Path, RemovedKey
from reorder.user_code.package_code import is_filled_on_demand
from reorder.user_code.package_scope import (
    STATELESS_PACKAGES,
    is_inspected_module,
    is_platform_module,
    list_imported_modules,
    read_namespace,
)
from reorder.user_code.reachability import ReachableState
from reorder.user_code.user_modules import INSTALLED_ATTRIBUTE, get_filename, get_package_name

_UNWATCHED_PACKAGES = STATELESS_PACKAGES | {
    "concurrent",
    "matplotlib",
    "multiprocessing",
    "tempfile",
    "threading",
}
"""Their ordinary use changes globals. LibrarySettings restores the options of Matplotlib."""


class ContextValue(NamedTuple):
    """The client's value of a context variable."""

    value: Any


def resolve_path(path: Path) -> Any:
    """Return Marker.ABSENT if this node's copy of the package has nothing at path."""
    try:
        value: Any = import_module(str(path[0]))
    except ImportError:
        return Marker.ABSENT
    for key in path[1:]:
        value = _read_member(value, key)
    return value


def _read_member(owner: Any, key: Key) -> Any:
    if type(owner) is ModuleType:
        return vars(owner).get(str(key), Marker.ABSENT)
    if type(owner) is dict and type(key) is tuple:
        return owner.get(key[0], Marker.ABSENT)
    return read_any_members(owner).get(key, Marker.ABSENT)


class _Write(NamedTuple):
    """As in Change, but with the owner itself."""

    owner: Any
    key: Key | None
    value: Any
    site: Site

    def apply_write(self) -> "_Write":
        """Return the write that undoes this one."""
        if self.key is None:
            original = list_contents(self.owner, read_any_members(self.owner))
            write_contents(self.owner, self.value)
        elif (original := _read_member(self.owner, self.key)) is not self.value:
            write_member(self.owner, self.key, self.value)
        return self._replace(value=original)


def _undo_writes(writes: list[_Write]) -> None:
    while writes:
        writes.pop().apply_write()


def _load_writes(data: bytes) -> list[_Write]:
    """All paths refer to the state before the first write."""
    writes = []
    for path, key, value, site in pickle.loads(data) if data else ():
        if (owner := resolve_path(path)) is Marker.ABSENT:
            continue
        if type(key) is RemovedKey:
            members = read_any_members(owner)
            if (key := dict(zip(identify_keys(members), members, strict=True)).get(key.identifier)) is None:
                continue
        writes.append(_Write(owner, key, value, Site._make([*site[:3], frozenset(site[3:])])))
    return writes


class _Lifetime(IntEnum):
    """How long a task's change stays."""

    TASK = 0
    FUNCTION = 1
    """It holds an object that may be expensive, and stays while the function and its arguments do."""
    CODE = 2
    """It is a cached object that the function may have configured, and stays until other code runs."""
    SETTINGS = 3
    """It is a cache, and stays until something changes from which it may have been computed."""


class _Node:
    __slots__ = ("members", "site", "value")

    def __init__(self, value: object, members: Members | None, site: Site) -> None:
        self.value, self.members, self.site = value, members, site


def _is_plain(value: Any) -> bool:
    if type(value) in (tuple, list, set, frozenset, dict):
        items = [*value, *value.values()] if type(value) is dict else value
        return SCALAR_TYPES.issuperset(map(type, items))
    return type(value) in SCALAR_TYPES or is_code(value) or issubclass(type(value), Enum)


def _is_empty(value: object) -> bool:
    return value is None or value is False or value is Marker.ABSENT


@lru_cache(maxsize=256)
def _has_compiled_part(packages: frozenset[str]) -> bool:
    filenames = (get_filename(sys.modules[name]) for name in list_imported_modules(packages))
    return any(filename.endswith(tuple(EXTENSION_SUFFIXES)) for filename in filenames)


def _find_lifetime(undo: _Write, value: Any) -> _Lifetime:
    site, is_container = undo.site, type(undo.key) is not str
    was_empty = undo.key is None or _is_empty(undo.value)
    if not is_code(value) and was_empty and is_filled_on_demand(site.packages, site.name, is_container):
        is_declared = read_namespace(sys.modules[site.module_name]).get(INSTALLED_ATTRIBUTE)
        is_kept = is_declared or type(value) is tuple or _has_compiled_part(site.packages)
        return _Lifetime.SETTINGS if is_kept or read_members(value) is None else _Lifetime.CODE
    return _Lifetime.TASK if _is_plain(value) else _Lifetime.FUNCTION


class PackageState:
    def __init__(self) -> None:
        self._scope: tuple[tuple[str, ...], tuple[str, ...]] = ((), ())
        """The arguments of self._reachable, which is None after anything that may have replaced objects."""
        self._reachable: ReachableState | None = None
        self._detector = ChangeDetector()
        self._module_count = 0
        self._miss_counts: dict[Any, int] = {}
        """By function of functools.lru_cache that the scope reaches."""
        self._cached_functions = WeakSet[Any]()
        self._assignments = b""
        self._assignment_undos: list[_Write] = []
        self._task_assignment_undos: list[_Write] = []
        self._changed_nodes: dict[_Node, None] = {}
        """Their members are still as before the running task."""
        self._kept_changes: list[tuple[_Lifetime, _Write]] = []
        self._code_digest, self._kernel = 0, b""
        self._has_changed_setting = self._has_irreversible_change = False
        self.has_new_generator = self.has_changed = False
        """Both describe the last call of undo_task."""

    @property
    def is_watching(self) -> bool:
        return self._reachable is not None

    def is_stale(self, kernel: bytes) -> bool:
        """The same function with the same arguments would make the same changes again."""
        return self._has_irreversible_change and kernel != self._kernel

    def begin_task(self, manifest: CodeManifest, kernel: bytes, data: bytes) -> None:
        """data is Assignments.lasting."""
        scope = (
            _list_watched_modules(manifest.library_modules, manifest.can_change_libraries),
            manifest.library_names,
        )
        if scope != self._scope:
            self._scope, self._reachable = scope, None
        if not (scope[0] or data):
            return
        if data != self._assignments or (self._has_changed_setting and kernel != self._kernel):
            self.reset_packages(data)
        elif kernel != self._kernel:
            self._undo_kept(
                _Lifetime.FUNCTION if manifest.code_digest == self._code_digest else _Lifetime.CODE
            )
        self._code_digest, self._kernel = manifest.code_digest, kernel
        self._watch_scope()

    def reset_packages(self, data: bytes | None = None) -> None:
        """Drop all caches and changes, and apply the client's lasting assignments."""
        data, self._reachable = self._assignments if data is None else data, None
        self._undo_kept(_Lifetime.SETTINGS)
        _undo_writes(self._assignment_undos)
        self._assignments, self._has_changed_setting = b"", False
        self._assignment_undos += map(_Write.apply_write, _load_writes(data))
        self._assignments = data
        for function in self._cached_functions:
            function.cache_clear()
        self._watch_scope()

    def assign_for_task(self, data: bytes) -> None:
        """data is Assignments.per_task. Call this in the task's context."""
        for write in _load_writes(data):
            if type(write.value) is not ContextValue:
                self._task_assignment_undos.append(write.apply_write())
            elif (
                write.key is not None and type(variable := _read_member(write.owner, write.key)) is ContextVar
            ):
                variable.set(write.value.value)

    @contextmanager
    def accept_import(self) -> Iterator[None]:
        """Surround an import with this: what it registers in other modules must stay."""
        if self._reachable is None:
            yield
            return
        self._changed_nodes.update(dict.fromkeys(self._detector.take_changes()))
        before = {node: read_any_members(node.value) for node in self._changed_nodes}
        try:
            yield
        finally:
            for node in self._detector.take_changes():
                if node.members is not None:
                    old, new = before.get(node, node.members), read_any_members(node.value)
                    for key in _list_changed_keys(old, new):
                        node.members.pop(key, None) if key not in new else node.members.update(
                            {key: new[key]}
                        )
                        if not issubclass(type(node.value), ModuleType):
                            self._watch_objects((new.get(key), node.site.enter_member(node.value, key)))
            self._watch_scope()

    def undo_task(self) -> None:
        _undo_writes(self._task_assignment_undos)
        self.has_new_generator = self.has_changed = False
        if self._reachable is None:
            return
        for function, miss_count in self._miss_counts.items():
            if (new_count := function.cache_info().misses) != miss_count:
                self._miss_counts[function], self.has_changed = new_count, True
                self.has_new_generator |= has_generator(function)
        nodes, self._changed_nodes = self._changed_nodes | dict.fromkeys(self._detector.take_changes()), {}
        kept_values = []
        groups = defaultdict(list)
        for node in nodes:
            for undo, value in self._iterate_changes(node):
                site = undo.site
                is_overwritten = undo.key is not None and not _is_empty(undo.value) and _is_plain(undo.value)
                if not is_inspected_module(site.module_name):
                    is_added = not site.name.startswith("_") and _is_plain(value) and not is_code(value)
                    self._has_irreversible_change |= is_overwritten or is_added
                    continue
                # Compiled code may hold a copy of the setting.
                self._has_irreversible_change |= is_overwritten and _has_compiled_part(site.packages)
                groups[site[:2]].append((_find_lifetime(undo, value), undo, value))
                self.has_new_generator |= has_generator(value)
        for changes in groups.values():
            # A part of an object could contradict the rest, so all changes below a global end together.
            lifetimes = {lifetime for lifetime, *_ in changes}
            lifetime = min(lifetimes) if len(lifetimes) == 1 else max(min(lifetimes), _Lifetime.FUNCTION)
            self._has_changed_setting |= lifetime <= _Lifetime.FUNCTION
            self.has_changed = True
            for _, undo, value in changes:
                if lifetime is _Lifetime.TASK:
                    undo.apply_write()
                else:
                    self._kept_changes.append((lifetime, undo))
                    kept_values.append((value, undo.site))
        if nodes:
            for node in [*nodes, *self._detector.take_changes()]:
                node.members = None if node.members is None else read_any_members(node.value)
        if kept_values:
            self._watch_objects(*kept_values)
        if self.has_new_generator:  # The next function must be seen to create it too.
            self.reset_packages()

    def _iterate_changes(self, node: _Node) -> Iterator[tuple[_Write, Any]]:
        """Yield the write that undoes each change, and the new value."""
        if (old := node.members) is None:
            self._has_irreversible_change = self.has_changed = True
            return
        new, is_sequence = read_any_members(node.value), issubclass(type(node.value), SEQUENCE_TYPES)
        keys = _list_changed_keys(old, new)
        if is_sequence and any(type(key) is tuple for key in keys):
            undo = _Write(node.value, None, list_contents(node.value, old), node.site)
            yield undo, tuple(list_contents(node.value, {key: new.get(key) for key in keys}))
        for key in keys:
            if type(key) is str or not is_sequence:
                site = node.site.enter_member(node.value, key)
                yield _Write(node.value, key, old.get(key, Marker.ABSENT), site), new.get(key, Marker.ABSENT)

    def _undo_kept(self, max_lifetime: _Lifetime) -> None:
        if writes := [write for lifetime, write in self._kept_changes if lifetime <= max_lifetime]:
            self._kept_changes = [item for item in self._kept_changes if item[0] > max_lifetime]
            _undo_writes(writes)
            self._reachable = None

    def _watch_scope(self) -> None:
        if self._reachable is None and self._scope[0]:
            self._reachable, self._detector = ReachableState(*self._scope), ChangeDetector()
            self._miss_counts, self._changed_nodes, self._module_count = {}, {}, 0
        if self._module_count != len(sys.modules):
            self._module_count = len(sys.modules)
            self._watch_objects()

    def _watch_objects(self, *values: tuple[Any, Site]) -> None:
        for value, members, site in self._reachable.find_new_objects(*values) if self._reachable else ():
            if type(value) is not ContextVar:  # Its value ends with the task's context.
                self._detector.watch_object(value, members is not None, _Node(value, members, site))
            if type(value) is CACHED_FUNCTION_TYPE and is_inspected_module(site.module_name):
                self._cached_functions.add(value)
                self._miss_counts[value] = value.cache_info().misses


@lru_cache(maxsize=256)
def _list_watched_modules(module_names: tuple[str, ...], includes_platform: bool) -> tuple[str, ...]:
    return tuple(
        name
        for name in module_names
        if not is_platform_module(name)
        or (includes_platform and get_package_name(name) not in _UNWATCHED_PACKAGES)
    )


def _list_changed_keys(old: Members, new: Members) -> list[Key]:
    return [key for key in old | new if old.get(key, Marker.ABSENT) is not new.get(key, Marker.ABSENT)]
