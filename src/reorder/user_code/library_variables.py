"""Detects that a task has changed a setting of an installed package, such as a global that a setter assigns.

A setting consists of numbers and strings. Any other object counts as cached data, which may stay.
"""

import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from enum import Enum
from itertools import islice
from types import FunctionType, NoneType
from typing import Any

from reorder.user_code.classification import STATELESS_PACKAGES
from reorder.user_code.user_modules import get_package_name

MAX_DEPTH = 3
MAX_ITEMS = 2048
_PLAIN_TYPES = frozenset([NoneType, bool, int, float, complex, str, bytes])
_IGNORED_PACKAGES = STATELESS_PACKAGES | {
    "concurrent",
    "matplotlib",
    "multiprocessing",
    "tempfile",
    "threading",
}
"""Their ordinary use changes globals. LibrarySettings restores the options of Matplotlib."""

_Variables = dict[tuple[Any, ...], Any]
"""By path of names and keys below a module."""


class LibraryVariables:
    def __init__(self) -> None:
        self._snapshots: dict[str, _Variables] = {}
        """By module."""
        self._module_names: tuple[str, ...] = ()

    def watch_modules(self, names: tuple[str, ...]) -> None:
        """Watch these modules too, each from now on or from its import."""
        self._module_names = names
        self._take_snapshots(name for name in names if name not in self._snapshots)

    @contextmanager
    def accept_changes(self) -> Iterator[None]:
        """Surround an import with this: what it registers in other modules must stay."""
        unchanged_names = [name for name in self._snapshots if not self._has_module_changed(name)]
        try:
            yield
        finally:
            self._take_snapshots(unchanged_names)
            self.watch_modules(self._module_names)

    def has_changed(self) -> bool:
        return any(map(self._has_module_changed, self._snapshots))

    def forget_modules(self) -> None:
        self._snapshots, self._module_names = {}, ()

    def _take_snapshots(self, names: Iterable[str]) -> None:
        for name in names:
            if name in sys.modules and get_package_name(name) not in _IGNORED_PACKAGES:
                self._snapshots[name] = _read_variables(name)

    def _has_module_changed(self, name: str) -> bool:
        """An entry that was added to a private container is taken for that of a cache."""
        old, new = self._snapshots[name], _read_variables(name)
        if any(new.get(path, value) is not value and new[path] != value for path, value in old.items()):
            return True
        return any(old[path] is not None for path in old.keys() - new.keys()) or any(
            not any(str(part).startswith("_") for part in path) for path in new.keys() - old.keys()
        )


def _read_variables(module_name: str) -> _Variables:
    variables: _Variables = {}
    namespace = getattr(sys.modules.get(module_name), "__dict__", {})
    _collect_variables(namespace.items(), (), get_package_name(module_name), variables)
    return variables


def _collect_variables(
    items: Iterable[tuple[Any, Any]], path: tuple[Any, ...], package_name: str, variables: _Variables
) -> None:
    for key, value in list(islice(items, MAX_ITEMS)):
        if type(key) not in _PLAIN_TYPES or (
            type(key) is str and (key[:2] == "__" or "cache" in key.lower())
        ):
            continue
        if type(value) in _PLAIN_TYPES or issubclass(type(value), Enum):
            variables[*path, key] = value
        elif len(path) < MAX_DEPTH - 1 and type(value) is not FunctionType:
            _collect_variables(_list_items(value, package_name), (*path, key), package_name, variables)


def _list_items(value: Any, package_name: str) -> Iterable[tuple[Any, Any]]:
    """Return the entries of a container, or the attributes of a class of the package or of its instance."""
    value_type = type(value)
    if issubclass(value_type, dict):
        return dict.items(value)
    if value_type in (list, tuple):
        return enumerate(value)
    if value_type is set:
        return ((item, item) for item in value)
    owner = value if issubclass(value_type, type) else value_type
    is_own = get_package_name(str(owner.__module__)) in (package_name, "_thread", "types", "argparse")
    return vars(value).items() if is_own and type(value).__dictoffset__ else ()
