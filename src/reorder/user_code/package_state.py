"""In an executor: gives the installed packages the client's state, and undoes the changes of tasks.

See journal/decisions/package-state.md.
"""

import gc
import pickle
import sys
from collections import defaultdict
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from contextvars import ContextVar
from enum import Enum, IntEnum
from functools import lru_cache
from importlib import import_module
from importlib.machinery import EXTENSION_SUFFIXES
from types import FunctionType, ModuleType
from typing import Any, ClassVar, NamedTuple
from weakref import WeakSet

from reorder.user_code.cache_entries import Entry, read_cache_entries
from reorder.user_code.cached_values import (
    ExpectedValue,
    compute_deep_digest,
    has_cached_tables,
    is_cached_getter,
    make_mismatch_error,
    read_cached_result,
    read_cached_tables,
    write_cached_entries,
    write_cached_result,
)
from reorder.user_code.classification import CodeManifest
from reorder.user_code.object_graph import (
    CACHED_RESULT_KEY,
    CACHED_TABLES_KEY,
    SCALAR_TYPES,
    SEQUENCE_TYPES,
    Key,
    Marker,
    Site,
    has_generator,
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
from reorder.user_code.scope_watch import ScopeWatch, WatchedObject, list_changed_keys
from reorder.user_code.user_modules import INSTALLED_ATTRIBUTE, get_filename, get_package_name
from reorder.user_code.value_identity import identify_keys

SUBCLASSES_ATTRIBUTE = "__reorder_subclasses__"
"""The global of a package that keeps the program's subclasses alive during a task."""
MAX_WATCHES = 32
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
    if key == CACHED_RESULT_KEY:
        return read_cached_result(owner)
    if key == "__class__" and not is_code(owner):
        return type(owner)
    if type(owner) is FunctionType and key == "__code__":
        return owner.__code__
    if issubclass(type(owner), type) and type(key) is str:
        return vars(owner).get(key, Marker.ABSENT)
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
        elif self.key == CACHED_RESULT_KEY:
            original = read_cached_result(self.owner)
            write_cached_result(self.owner, self.value)
        elif self.key == CACHED_TABLES_KEY:
            original = read_cached_tables(self.owner)
            write_cached_entries(self.owner, self.value)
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
    instance: ClassVar["PackageState | None"] = None
    """That of this process, if it is an executor."""

    def __init__(self) -> None:
        PackageState.instance = self
        self._expectations: list[_Write] = []
        self._verified_values: set[tuple[int, bytes]] = set()
        """The id and digest of each value that has met an expectation since the last reset."""
        self._watches: dict[tuple[tuple[str, ...], ...], ScopeWatch] = {}
        self._watch: ScopeWatch | None = None
        """Of the last task."""
        self._cached_functions = WeakSet[Any]()
        self._setup_entries: dict[Any, list[Entry]] = {}
        self._assignments = self._assigned_code = b""
        self._assignment_undos: list[_Write] = []
        self._task_assignment_undos: list[_Write] = []
        self._kept_changes: list[tuple[_Lifetime, _Write]] = []
        self._code_digest, self._kernel = 0, b""
        self._is_task_running = self._has_changed_setting = self._has_irreversible_change = False
        self.has_new_generator = self.has_changed = False
        """Both describe the last call of undo_task."""

    @property
    def can_have_changes(self) -> bool:
        return self._is_task_running and self._watch is not None

    def is_stale(self, kernel: bytes) -> bool:
        """The same function with the same arguments would make the same changes again."""
        return self._has_irreversible_change and kernel != self._kernel

    def begin_task(self, manifest: CodeManifest, kernel: bytes, data: bytes, code: bytes) -> None:
        """data is Assignments.lasting, and code is the first of Assignments.per_task."""
        module_names = _list_watched_modules(manifest.library_modules, manifest.can_change_libraries)
        previous_watch, self._watch = self._watch, None
        if not (module_names or data):
            return
        is_other_function = kernel != self._kernel
        has_other_settings = (data, code) != (self._assignments, self._assigned_code)
        previous_code, self._assigned_code = self._assigned_code, code
        if has_written := has_other_settings or (self._has_changed_setting and is_other_function):
            self.reset_packages(data)
            if code != previous_code and SUBCLASSES_ATTRIBUTE.encode() in previous_code:
                gc.collect()  # A class stays in the __subclasses__ of its bases until it is collected.
        elif is_other_function:
            is_same_code = manifest.code_digest == self._code_digest
            has_written = self._undo_kept(_Lifetime.FUNCTION if is_same_code else _Lifetime.CODE)
        self._code_digest, self._kernel = manifest.code_digest, kernel
        watch = self._watches.pop(scope := (module_names, manifest.library_names), None)
        if watch is None or watch.is_oversized:
            watch = ScopeWatch(*scope)
        elif has_written or watch is not previous_watch:
            watch.accept_changes()
            watch.take_called_functions()
        self._watch = self._watches[scope] = watch
        if len(self._watches) > MAX_WATCHES:
            del self._watches[next(iter(self._watches))]

    def reset_packages(self, data: bytes | None = None) -> None:
        """Drop all caches and changes, and apply the client's lasting assignments."""
        data = self._assignments if data is None else data
        self._undo_kept(_Lifetime.SETTINGS)
        _undo_writes(self._assignment_undos)
        self._assignments, self._has_changed_setting = b"", False
        self._verified_values.clear()
        for function in self._cached_functions:
            function.cache_clear()
            if entries := self._setup_entries.get(function):
                write_cached_entries(function, entries)
        self._assignment_undos += map(_Write.apply_write, _load_writes(data))
        self._assignments = data
        for dispatcher in [item for watch in self._watches.values() for item in watch.dispatchers]:
            dispatcher._clear_cache()
        if self._watch is not None:
            self._watch.accept_changes()
            self._watch.take_called_functions()

    @contextmanager
    def accept_setup(self) -> Iterator[None]:
        """Surround a setup with this: it sees a fresh import, and no reset undoes its changes."""
        self.reset_packages(b"")
        self._watches.clear()
        self._watch = None
        yield
        self._setup_entries = {
            item: read_cache_entries(item)
            for item in gc.get_objects()
            if (is_cached_getter(item) or has_cached_tables(item)) and is_inspected_module(item.__module__)
        }

    def assign_for_task(self, pickles: tuple[bytes, bytes]) -> None:
        """pickles is Assignments.per_task. Call this in the task's context."""
        self._is_task_running, self._expectations = True, []
        self._apply_assignments(pickles, self._task_assignment_undos, [])

    def _apply_assignments(self, pickles: tuple[bytes, ...], undos: list[_Write], tokens: list[Any]) -> None:
        """Append to undos, and to tokens for each context variable, also if a later write raises."""
        for write in [item for data in pickles for item in _load_writes(data)]:
            if type(write.value) is ExpectedValue:
                self._expectations.append(write)
            elif type(write.value) is not ContextValue:
                undos.append(write.apply_write())
            elif type(variable := _read_member(write.owner, write.key or "")) is ContextVar:
                tokens.append(variable.set(write.value.value))

    def check_large_values(self) -> None:
        """Raise if the task has used a value that was not sent, and that differs from the client's."""
        for owner, key, expected, site in self._expectations:
            value = _read_member(owner, key or "")
            if not _is_empty(value) and (id(value), expected.digest) not in self._verified_values:
                if compute_deep_digest(value) != expected.digest:
                    raise make_mismatch_error(site)
                self._verified_values.add((id(value), expected.digest))

    @contextmanager
    def replace_assignments(self, pickles: tuple[bytes, ...]) -> Iterator[None]:
        """Apply pickles in place of the assignments of the last function, while a file's reader runs."""
        current = reversed(self._assignment_undos + self._task_assignment_undos)
        undos, variables = list(map(_Write.apply_write, current)), list[Any]()
        expectations, self._expectations = self._expectations, []
        try:
            self._apply_assignments(pickles, undos, variables)
            yield
            self.check_large_values()
        finally:
            self._expectations = expectations
            for token in variables:
                token.var.reset(token)
            _undo_writes(undos)

    def accept_import(self) -> AbstractContextManager[None]:
        return nullcontext() if self._watch is None else self._watch.accept_import()

    def undo_task(self) -> None:
        """Only the first call after assign_for_task has an effect."""
        if not self._is_task_running:
            return
        self._is_task_running = False
        _undo_writes(self._task_assignment_undos)
        self.has_new_generator = self.has_changed = False
        if self._watch is None:
            return
        if functions := self._watch.take_called_functions():
            self._cached_functions.update(functions)
            self.has_changed, self.has_new_generator = True, any(map(has_generator, functions))
        if objects := self._watch.take_changed_objects():
            self._undo_or_keep(objects)
            self._watch.accept_changes(objects)
        if self.has_new_generator:  # The next function must be seen to create it too.
            self.reset_packages()

    def _undo_or_keep(self, objects: list[WatchedObject]) -> None:
        groups = defaultdict(list)
        for node in objects:
            for undo, value in self._iterate_changes(node):
                site = undo.site
                is_overwritten = undo.key is not None and not _is_empty(undo.value) and _is_plain(undo.value)
                if not is_inspected_module(site.module_name):
                    is_added = not site.name.startswith("_") and _is_plain(value) and not is_code(value)
                    self._has_irreversible_change |= is_overwritten or is_added
                    continue
                # Compiled code may hold a copy of the setting.
                self._has_irreversible_change |= is_overwritten and _has_compiled_part(site.packages)
                groups[site[:2]].append((_find_lifetime(undo, value), undo))
                self.has_new_generator |= has_generator(value)
        for changes in groups.values():
            # A part of an object could contradict the rest, so all changes below a global end together.
            lifetimes = {lifetime for lifetime, _ in changes}
            lifetime = min(lifetimes) if len(lifetimes) == 1 else max(min(lifetimes), _Lifetime.FUNCTION)
            self._has_changed_setting |= lifetime <= _Lifetime.FUNCTION
            self.has_changed = True
            for _, undo in changes:
                if lifetime is _Lifetime.TASK:
                    undo.apply_write()
                else:
                    self._kept_changes.append((lifetime, undo))

    def _iterate_changes(self, node: WatchedObject) -> Iterator[tuple[_Write, Any]]:
        """Yield the write that undoes each change, and the new value."""
        if (old := node.members) is None:
            self._has_irreversible_change = self.has_changed = True
            return
        new, is_sequence = node.read_members(), issubclass(type(node.value), SEQUENCE_TYPES)
        keys = list_changed_keys(old, new)
        if is_sequence and any(type(key) is tuple for key in keys):
            undo = _Write(node.value, None, list_contents(node.value, old), node.site)
            yield undo, tuple(list_contents(node.value, {key: new.get(key) for key in keys}))
        for key in keys:
            if type(key) is str or not is_sequence:
                site = node.site.enter_member(node.value, key)
                yield _Write(node.value, key, old.get(key, Marker.ABSENT), site), new.get(key, Marker.ABSENT)

    def _undo_kept(self, max_lifetime: _Lifetime) -> bool:
        """Return whether there was anything to undo."""
        if writes := [write for lifetime, write in self._kept_changes if lifetime <= max_lifetime]:
            self._kept_changes = [item for item in self._kept_changes if item[0] > max_lifetime]
            _undo_writes(writes)
            return True
        return False


@lru_cache(maxsize=256)
def _list_watched_modules(module_names: tuple[str, ...], includes_platform: bool) -> tuple[str, ...]:
    return tuple(
        name
        for name in module_names
        if not is_platform_module(name)
        or (includes_platform and get_package_name(name) not in _UNWATCHED_PACKAGES)
    )
