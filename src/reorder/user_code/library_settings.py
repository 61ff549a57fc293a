"""Restores the global options of libraries, such as those of xarray.set_options, after a task."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

_CONTAINERS = {
    "sys": "path",
    "xarray.core.options": "OPTIONS",
    "pandas._config.config": "_global_config",
    "dask.config": "config",
}
"""By module, the name of the dictionary or list that holds its options."""


class LibrarySettings:
    def __init__(self) -> None:
        self._snapshots: dict[str, tuple[Any, Any]] = {}
        """By module, the container and a copy of it."""
        self._recursion_limit = sys.getrecursionlimit()
        self._take_snapshots(set())

    @contextmanager
    def accept_changes(self) -> Iterator[None]:
        """Surround an import with this: the options that it defines or sets must stay."""
        changed_names = self._find_changed_names()
        try:
            yield
        finally:
            self._take_snapshots(changed_names)

    def restore_settings(self) -> None:
        sys.setrecursionlimit(self._recursion_limit)
        for name in self._find_changed_names():
            container, snapshot = self._snapshots[name]
            container.clear()
            (container.update if isinstance(container, dict) else container.extend)(_copy_nested(snapshot))

    def _find_changed_names(self) -> set[str]:
        return {
            name
            for name, (container, snapshot) in self._snapshots.items()
            if not _is_equal(container, snapshot)
        }

    def _take_snapshots(self, excluded_names: set[str]) -> None:
        unchanged_names = self._snapshots.keys() - self._find_changed_names()
        for name in _CONTAINERS.keys() - excluded_names - unchanged_names:
            container = getattr(sys.modules.get(name), _CONTAINERS[name], None)
            if isinstance(container, dict | list):
                self._snapshots[name] = (container, _copy_nested(container))


def _is_equal(container: Any, snapshot: Any) -> bool:
    try:
        return bool(container == snapshot)
    except ValueError:  # An option has been set to an array.
        return False


def _copy_nested(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _copy_nested(item) for key, item in value.items()}
    return list(value) if isinstance(value, list) else value
