"""In the client: pickles the program's changes to installed packages, as in package.SCALE = 2.

Every change is sent, except for the handles that a package creates in each process itself. Of a large cache,
only a digest is sent. Any other change that cannot be sent raises an error.
See journal/decisions/package-state.md.
"""

import io
import os
import pickle
import sys
from collections import deque
from contextlib import suppress
from contextvars import ContextVar
from enum import Enum
from operator import attrgetter, is_
from types import MethodType
from typing import Any, NamedTuple

import cloudpickle
import numpy as np
import psutil

from reorder.user_code.cached_values import (
    MAX_CACHED_TABLES,
    ExpectedValue,
    compute_deep_digest,
    has_cached_tables,
    is_cached_getter,
    read_cached_result,
    read_cached_tables,
)
from reorder.user_code.change_detection import ValueWatch, pause_collection
from reorder.user_code.classification import CodeManifest
from reorder.user_code.code_pickling import LOCK_CONSTRUCTORS, pickle_with_modules
from reorder.user_code.fresh_import import find_fresh_state
from reorder.user_code.library_settings import LIBRARIES
from reorder.user_code.object_graph import (
    CACHED_RESULT_KEY,
    CACHED_TABLES_KEY,
    IMMUTABLE_TYPES,
    SCALAR_TYPES,
    WEAK_DICTIONARY_TYPES,
    Marker,
    is_buffer,
    is_code,
    is_generator,
    make_module_site,
    read_members,
)
from reorder.user_code.package_changes import Change, PackageComparison, Path
from reorder.user_code.package_code import (
    find_related_names,
    is_filled_on_demand,
    is_hash_name,
    is_named_by_package,
    is_set_by_package,
    is_stored_by_constructor,
    is_written_by_package,
    is_written_only_by_setters,
)
from reorder.user_code.package_scope import STATELESS_PACKAGES, count_inspected_modules, is_inspected_module
from reorder.user_code.package_state import SUBCLASSES_ATTRIBUTE, ContextValue, resolve_path
from reorder.user_code.platform_patches import get_platform_watch
from reorder.user_code.reachability import ReachableState
from reorder.user_code.reductions import PickledCall
from reorder.user_code.setup_changes import list_later_changes
from reorder.user_code.setups import Setups
from reorder.user_code.user_modules import ENVIRONMENT_NAMES, get_filename, get_package_name, is_user_code
from reorder.user_code.value_identity import is_process_number

MAX_SCOPES = 32
MAX_CACHE_BYTES = 8 << 20
"""Each executor computes a larger value that its package computes on demand, and compares digests."""
_get_code = attrgetter("__code__")
_DATA_TYPES = (int, float, complex, str, bytes, tuple, list, dict, set, np.ndarray)


class Assignments(NamedTuple):
    """Each pickle is a list of the owner_path, key, value and site of changes, or is empty."""

    lasting: bytes = b""
    per_task: tuple[bytes, bytes] = (b"", b"")
    """Each task unpickles these again: those with the user's code or a context variable, and the rest of
    those with generators, which differ at each launch."""
    import_variables: tuple[bytes, ...] = ()
    """The environment variables that the packages read when they are imported."""
    named_variables: frozenset[bytes] = frozenset()
    """Those, and the strings that could name one which the packages read later."""


class _Reference(NamedTuple):
    """Pickles as the executor's own object at path."""

    path: Path

    def __reduce__(self) -> tuple[Any, ...]:
        return resolve_path, (self.path,)


class _Kind(Enum):
    LASTING = 0
    CODE = 1
    GENERATOR = 2


class _SizeLimitError(Exception):
    pass


class _TrialPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Finds out whether a value can be sent, without drawing from its generators."""

    def __init__(self, max_bytes: float) -> None:
        super().__init__(self, protocol=5)
        self._remaining_bytes = max_bytes
        self.kind = _Kind.LASTING

    def write(self, data: Any) -> None:
        self._remaining_bytes -= memoryview(data).nbytes
        if self._remaining_bytes < 0:
            raise _SizeLimitError

    def reducer_override(self, value: Any) -> Any:
        if type(value) is object or issubclass(type(value), io.IOBase):
            raise pickle.PicklingError(f"a copy of {value!r} would not be equivalent")
        if type(value) in LOCK_CONSTRUCTORS:
            return tuple, ()
        if is_generator(value) or is_user_code(value):
            is_code_kind = self.kind is _Kind.CODE or not is_generator(value)
            self.kind = _Kind.CODE if is_code_kind else _Kind.GENERATOR
            return tuple, ()
        return super().reducer_override(value)


def _make_assignment(change: Change, value: object) -> tuple[Any, ...]:
    return change.owner_path, change.key, value, (*change.site[:3], *sorted(change.site.packages))


def _is_flag(change: Change) -> bool:
    return change.value is True and change.was_empty


def _is_cache(change: Change) -> bool:
    if change.key == CACHED_RESULT_KEY:
        return True
    is_container = type(change.key) is not str
    return change.was_empty and is_filled_on_demand(change.site.packages, change.site.name, is_container)


class _Scope:
    """The globals that a function can use, and their changes at one moment."""

    @pause_collection()
    def __init__(self, module_names: tuple[str, ...], names: tuple[str, ...], setups: Setups) -> None:
        reachable = ReachableState(module_names, names)
        objects = reachable.find_new_objects()
        getters = [(value, site) for value, _, site in objects if is_cached_getter(value)]
        self._results = [(getter, read_cached_result(getter)) for getter, _ in getters]
        results = [
            (getter, CACHED_RESULT_KEY, value, site)
            for (getter, value), (_, site) in zip(self._results, getters, strict=True)
            if is_inspected_module(site.module_name) and _is_mutable(value)
        ]
        caches = [
            (value, site)
            for value, _, site in objects
            if has_cached_tables(value) and is_inspected_module(site.module_name)
        ]
        self._cache_sizes = [(function, _read_cache_size(function)) for function, _ in caches]
        results += [
            (function, CACHED_TABLES_KEY, tables, site)
            for function, site in caches
            if (tables := read_cached_tables(function))
        ]
        objects += reachable.find_new_objects(*[item[2:] for item in results]) if results else []
        self._functions, self._codes = reachable.functions, list(map(_get_code, reachable.functions))
        packages = {
            get_package_name(str(function.__module__))
            for function in self._functions
            if "__subclasses__" in function.__code__.co_names
        }
        self._base_classes = [
            value
            for value, _, _ in objects
            if issubclass(type(value), type) and get_package_name(str(value.__module__)) in packages
        ]
        self._watch = ValueWatch(item[:2] for item in objects)
        first_names = sorted(
            {get_package_name(name) if is_inspected_module(name) else name for name in module_names}
        )
        self._fresh = find_fresh_state(first_names, reachable.globals, setups)
        self._imports = self._describe_imports()
        comparison = PackageComparison(self._fresh, reachable)
        self._paths = {id(value): path for path, value in comparison.counterparts.values()}
        comparison.changes += [
            Change(self._paths[id(getter)], key, value, site)
            for getter, key, value, site in results
            if id(getter) in self._paths
        ]
        lasting, self.code_assignments, self.generator_assignments = self._select_assignments(
            comparison.changes
        ).values()
        strings = () if reachable.names.isdisjoint(ENVIRONMENT_NAMES) else reachable.names
        named = frozenset(item.encode() for item in strings if item.isidentifier() and item.isupper())
        variables = self._fresh.import_variables
        self.assignments = Assignments(
            _pickle_assignments(lasting), (b"", b""), variables, named.union(variables)
        )

    def _describe_imports(self) -> object:
        return self._fresh.read_variables(), count_inspected_modules(len(sys.modules))

    def is_current(self) -> bool:
        """Once this has returned False, the scope must not be used again."""
        has_same_imports = self._imports == self._describe_imports()
        has_same_results = all(read_cached_result(getter) is value for getter, value in self._results)
        has_same_results &= all(_read_cache_size(function) == size for function, size in self._cache_sizes)
        has_same_code = all(map(is_, map(_get_code, self._functions), self._codes))
        return has_same_imports and has_same_results and has_same_code and not self._watch.has_changed()

    def list_subclass_assignments(self) -> list[tuple[Any, ...]]:
        """A package that finds its plugins through __subclasses__ must find the program's classes too."""
        pending, found = list(self._base_classes), dict[type, None]()
        while pending:
            subclasses = [item for item in type.__subclasses__(pending.pop()) if item not in found]
            found.update(dict.fromkeys(subclasses))
            pending += subclasses
        if not (classes := list(filter(is_user_code, found))):
            return []
        name = self._base_classes[0].__module__
        change = Change((name,), SUBCLASSES_ATTRIBUTE, classes, make_module_site(name))
        return [_make_assignment(change, classes)]

    def _select_assignments(self, changes: list[Change]) -> dict[_Kind, list[Any]]:
        sendable: list[tuple[Change, tuple[Any, ...], _Kind]] = []
        withheld: list[Change] = []
        expectations: list[tuple[Any, ...]] = []
        for change in changes:
            if change.value is Marker.ABSENT and len(change.owner_path) == 1 and _is_edited(change):
                continue
            if is_process_number(change.value) and is_hash_name(change.site.packages, change.site.name):
                continue  # Each process has its own seed for the hashes of strings.
            if type(change.value) in WEAK_DICTIONARY_TYPES:
                if change.value and change.key != "cell_contents":  # Only its package can write a closure.
                    _check_is_handle(change, TypeError("it holds weak references"))
                continue
            is_cache = type(change.value) not in SCALAR_TYPES and _is_cache(change)
            pickler = _TrialPickler(MAX_CACHE_BYTES if is_cache and change.key is not None else float("inf"))
            try:
                assignment = _make_assignment(change, self._refer_to_counterparts(change.value))
                pickler.dump(assignment)
                # An executor resets the options of a library, like a context variable, after each task.
                is_reset = type(change.value) is ContextVar or change.site.module_name in LIBRARIES
                sendable.append((change, assignment, _Kind.CODE if is_reset else pickler.kind))
            except _SizeLimitError:
                expected = ExpectedValue(compute_deep_digest(change.value))
                expectations.append(_make_assignment(change, expected))
                withheld.append(change)
            except Exception as error:
                _check_is_handle(change, error)
                withheld.append(change)
        related_names = {
            (change.owner_path[0], name)
            for change in withheld
            for name in find_related_names(change.site.packages, [change.site.name])
        }
        related_owners = {change.owner_path for change in withheld if len(change.owner_path) > 1}
        sent_names = {change.site.name for change, *_ in sendable if not _is_flag(change)}
        selected: dict[_Kind, list[Any]] = {kind: [] for kind in _Kind}
        selected[_Kind.CODE] += expectations
        for change, assignment, kind in sendable:
            name = change.key[0] if type(change.key) is tuple else change.site.name
            if type(name) is not str and change.owner_path in related_owners:
                name = change.site.name
            # A flag or a length would describe a resource that the executor lacks.
            is_related = (change.owner_path[0], name) in related_names and (
                change.was_empty or len(change.owner_path) > 1
            )
            guards_resource = (
                _is_flag(change)
                and _is_cache(change)
                and sent_names.isdisjoint(find_related_names(change.site.packages, [change.site.name]))
            )
            if not (is_related or guards_resource):
                selected[kind].append(assignment)
        return selected

    def _refer_to_counterparts(self, value: Any) -> Any:
        if id(value) in self._paths:
            return _Reference(self._paths[id(value)])
        if type(value) is MethodType and id(value.__self__) in self._paths:
            return PickledCall(
                MethodType, *map(self._refer_to_counterparts, (value.__func__, value.__self__))
            )
        if type(value) is ContextVar:
            return ContextValue(value.get(None))
        if type(value) in (list, tuple, deque) and not SCALAR_TYPES.issuperset(map(type, value)):
            items = list(map(self._refer_to_counterparts, value))
            return type(value)(items) if any(type(item) is _Reference for item in items) else value
        return value


def _read_cache_size(function: Any) -> tuple[int, int] | None:
    """Return the counts of misses and entries, or None if the entries are too many to be sent."""
    _, miss_count, _, entry_count = function.cache_info()
    return (miss_count, entry_count) if entry_count <= MAX_CACHED_TABLES else None


def _is_mutable(value: object) -> bool:
    is_constant = is_code(value) or issubclass(type(value), IMMUTABLE_TYPES)
    return not is_constant and (is_buffer(value) or read_members(value) is not None)


def _is_edited(change: Change) -> bool:
    """The fresh import has then run a later version of the module, as the executors will.

    That matters only if a function of that version names the global.
    """
    if not is_named_by_package(change.site.packages, change.site.name):
        return False
    with suppress(OSError):
        filename = get_filename(sys.modules[change.site.module_name])
        return bool(os.stat(filename).st_ctime > psutil.Process().create_time())
    return False


def _check_is_handle(change: Change, error: Exception) -> None:
    """Raise unless the package's own code can have created the value of change."""
    site = change.site
    if change.key == CACHED_RESULT_KEY:
        return
    if type(change.value) is MethodType and change.fresh_text == "builtins:method":
        return  # Its object belongs to a platform package, and has a history of its own.
    if type(change.value) is ContextVar and is_set_by_package(site.packages, site.name):
        return  # Such as the event loop of a thread.
    is_class_attribute = issubclass(type(resolve_path(change.owner_path)), type)
    if is_class_attribute and is_stored_by_constructor(site.packages, site.name):
        return  # The first instance creates what all of them share, as tqdm does with its thread.
    names = [site.name, *(key[0] for key in [change.key] if type(key) is tuple and type(key[0]) is str)]
    is_argument = len(change.owner_path) == 1 and is_written_only_by_setters(site.packages, site.name)
    if is_argument or not any(
        is_written_by_package(site.packages, name) for name in [*names, site.global_name]
    ):
        raise pickle.PicklingError(
            f"the program has changed {site.module_name}.{site.global_name}, which the function can use, but "
            f"the new value of type {type(change.value).__name__} cannot be sent to the nodes: {error}. "
            "Make that change in a function that you pass to client.register_setup"
        ) from error


def _pickle_assignments(assignments: list[tuple[Any, ...]]) -> bytes:
    return pickle_with_modules(assignments, renews_locks=True)[0] if assignments else b""


_scopes: dict[object, _Scope] = {}


def pickle_assigned_globals(manifest: CodeManifest, setups: Setups) -> Assignments:
    watch = get_platform_watch(manifest)
    patches = [
        _make_assignment(Change(path, name, value, make_module_site(path[0])), value)
        for path, name, value in list_later_changes(watch.patches, setups)
    ]
    data_modules = dict.fromkeys(sorted(module_name for module_name, _ in watch.tables))
    for module_name, name in manifest.platform_globals:
        package_name = get_package_name(module_name)
        if (
            type(getattr(sys.modules.get(module_name), "__dict__", {}).get(name)) in _DATA_TYPES
            and package_name not in STATELESS_PACKAGES
            and package_name not in sys.stdlib_module_names
        ):
            data_modules[module_name] = None
    module_names = (*filter(is_inspected_module, manifest.library_modules), *data_modules)
    if not module_names:
        return Assignments(per_task=(_pickle_assignments(patches), b""))
    names = (*manifest.library_names, *sorted(name for _, name in watch.tables))
    scope = _scopes.pop(scope_key := (module_names, names, setups), None)
    _scopes[scope_key] = scope = scope if scope and scope.is_current() else _Scope(*scope_key)
    if len(_scopes) > MAX_SCOPES:
        del _scopes[next(iter(_scopes))]
    code = _pickle_assignments(scope.code_assignments + patches + scope.list_subclass_assignments())
    per_task = (code, _pickle_assignments(scope.generator_assignments))
    return scope.assignments._replace(per_task=per_task)
