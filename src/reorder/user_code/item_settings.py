"""Replays in tasks the settings that the iterator of reorder.map's items changes between them.

The launch has the settings after the iteration. Each item carries those that differed when it was yielded.
"""

import pickle
import posix
import sys
import warnings
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from types import FunctionType
from typing import Any

import numpy as np

from reorder.user_code.client_settings import _is_sent, pickle_option_changes
from reorder.user_code.code_facts import copy_function
from reorder.user_code.code_pickling import pickle_with_modules
from reorder.user_code.library_settings import (
    LIBRARIES,
    Changes,
    Options,
    _write_changes,
    copy_nested,
    find_changes,
    is_equal,
    override_options,
    read_library_options,
)
from reorder.user_code.process_state import enter_directory, get_working_directory, override_variables
from reorder.user_code.warning_filters import load_filters

_VARIABLES, _DIRECTORY, _ERROR_STATE, _FILTERS = "os.environ", "os.chdir", "numpy.errstate", "warnings"


class SettingsRecorder:
    def __init__(self) -> None:
        self._settings: dict[str, Options] = {}
        self._snapshots: dict[str, Options] = {}
        """Like _settings, but each closure has the variables of the item at which the options changed."""
        self._undoing_changes: list[dict[str, Changes]] = []
        """For each item, the changes that restore the settings of the previous one."""

    def record_item(self) -> None:
        settings: dict[str, Any] = read_library_options()
        settings[_VARIABLES], settings[_ERROR_STATE] = posix.environ, np.geterr()
        settings[_DIRECTORY] = {"path": get_working_directory()}
        can_raise = any(item[0] == "error" for item in warnings.filters)
        settings[_FILTERS] = {"filters": tuple(warnings.filters) if can_raise else ()}
        self._undoing_changes.append(undoing_changes := dict[str, Changes]())
        for name, options in settings.items():
            if name in self._settings:
                if is_equal(options, self._settings[name]):
                    continue
                changes = find_changes(options, self._settings[name])
                snapshot_changes = find_changes(options, self._snapshots[name])
                undoing_changes[name] = {path: snapshot_changes.get(path, changes[path]) for path in changes}
            elif len(self._undoing_changes) > 1:  # The iterator has just imported the library.
                read_options = LIBRARIES[name].read_initial_options or LIBRARIES[name].read_defaults
                undoing_changes[name] = find_changes(options, read_options(sys.modules[name]))
            self._settings[name], self._snapshots[name] = copy_nested(options), _copy_closures(options)

    def finish_recording(self) -> list[bytes]:
        """Return each item's argument of override_settings, which is empty if it has the final settings."""
        if not self._undoing_changes:
            return []
        self.record_item()
        settings, overrides, data, results = copy_nested(self._settings), {}, b"", []
        for undoing_changes in reversed(self._undoing_changes[1:]):
            for name, changes in undoing_changes.items():
                _write_changes(settings[name], changes)
                overrides[name] = _describe_override(name, self._settings[name], settings[name])
            if undoing_changes:
                overrides = {name: value for name, value in sorted(overrides.items()) if value}
                data = pickle.dumps(overrides) if overrides else b""
            results.append(data)
        return results[::-1]


def _copy_closures(value: Any) -> Any:
    if type(value) is dict:
        return {key: _copy_closures(item) for key, item in value.items()}
    is_closure = type(value) is FunctionType and value.__closure__ and "<" in value.__qualname__
    return copy_function(value) if is_closure else copy_nested(value)


def _describe_override(name: str, final: dict[Any, Any], options: dict[Any, Any]) -> object:
    if name in LIBRARIES:
        return pickle_option_changes(name, final, options)
    values: dict[Any, Any] = {key: options.get(key) for (key,) in find_changes(final, options)}
    if name == _VARIABLES:
        return {key: value for key, value in values.items() if _is_sent(key, value or b"")}
    if name == _ERROR_STATE:  # An executor has no handler.
        return {key: "warn" if mode in ("call", "log") else mode for key, mode in values.items()}
    if name == _FILTERS and values:
        return pickle_with_modules(values["filters"])[0]
    return values


@contextmanager
def override_settings(data: bytes) -> Iterator[None]:
    with ExitStack() as stack:
        for name, value in (pickle.loads(data) if data else {}).items():
            if name == _DIRECTORY:
                stack.callback(enter_directory, get_working_directory())
                enter_directory(value["path"])
            elif name == _VARIABLES:
                stack.enter_context(override_variables(value))
            elif name == _ERROR_STATE:
                stack.enter_context(np.errstate(**value))
            elif name == _FILTERS:
                stack.enter_context(warnings.catch_warnings())
                warnings.filters[:] = load_filters(value)  # type: ignore[index]
            else:
                stack.enter_context(override_options(name, value))
        yield
