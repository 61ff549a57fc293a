"""What a launch captures from its caller: the source line, error state, warning filters and directory."""

import importlib
import re
import sys
import warnings
from collections.abc import Iterable
from functools import cache, cached_property, lru_cache, reduce
from traceback import walk_stack
from types import FrameType, FunctionType, ModuleType
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np

from reorder.confinement.interpreter import get_ipython_shell
from reorder.primitives.execution import get_user_manifest
from reorder.primitives.payload import pack_object
from reorder.primitives.stage import Environment, Stage
from reorder.user_code.client_settings import capture_settings
from reorder.user_code.installed_code import list_required_packages
from reorder.user_code.user_modules import get_package_name, is_installed_module

LIBRARY_MODULES = ("reorder", "numpy", "xarray", "pandas", "dask", "contextlib", "functools", "copy")
_library_files: set[str] = set()
registered_setups: WeakKeyDictionary[object, tuple[bytes, ...]] = WeakKeyDictionary()
"""By session, its Environment.setups."""

_CONDITION_FLAGS = {"divide by zero": 1, "overflow": 2, "underflow": 4, "invalid value": 8}
"""The arguments of an np.seterrcall handler, in the order of np.geterr."""
_HANDLER_MODES = ("call", "log")


def find_user_call(skipped_count: int = 0) -> tuple[FrameType, FrameType]:
    """Return the innermost frame outside this package and the array libraries, and the frame it called.

    The caller and the skipped_count frames above it must belong to this package.
    """
    frame = callee = sys._getframe(1 + skipped_count)
    while True:
        while frame.f_code.co_filename in _library_files and (caller := frame.f_back):
            frame, callee = caller, frame
        module = get_module_name(frame)
        if (
            module.partition(".")[0] not in LIBRARY_MODULES
            or module.startswith("reorder.demo")
            or not frame.f_back
        ):
            return frame, callee
        # Generated code, such as the __init__ of a dataclass, shares "<string>" with python -c and exec.
        if not frame.f_code.co_filename.startswith("<"):
            _library_files.add(frame.f_code.co_filename)
        frame, callee = frame.f_back, frame


def find_user_line() -> tuple[str, int]:
    frame = find_user_call()[0]
    return frame.f_code.co_filename, frame.f_lineno


def imports_reorder(package_name: str) -> bool:
    modules = (item for name, item in sys.modules.copy().items() if get_package_name(name) == package_name)
    return any(
        get_package_name(str(value.__name__ if type(value) is ModuleType else value.__module__)) == "reorder"
        for module in modules
        if type(module) is ModuleType
        for value in vars(module).copy().values()
        if type(value) in (ModuleType, FunctionType, type)
    )


_imports_reorder_cached = cache(imports_reorder)


@lru_cache(maxsize=4096)
def is_program_module(name: str) -> bool:
    """An installed package that imports this one counts as the program. The answer only labels launches."""
    if (package_name := get_package_name(name)) in LIBRARY_MODULES:
        return name.startswith("reorder.demo")
    return not is_installed_module(name) or _imports_reorder_cached(package_name)


def find_program_line(frame: FrameType) -> tuple[str, int] | None:
    """Return the innermost line of the program among the callers of frame. A library's thread has none."""
    for caller, lineno in walk_stack(frame):
        name = get_module_name(caller)
        is_generated = caller.f_code.co_filename.startswith("<") and name not in sys.modules
        if not is_generated and is_program_module(name):
            return caller.f_code.co_filename, lineno
    return None


def escape_surrogates(text: str) -> str:
    """Return text as valid Unicode. A filename that is not UTF-8 contains lone surrogates."""
    return text if text.isascii() else text.encode(errors="backslashreplace").decode()


def get_source_name(filename: str) -> str:
    """Return a name such as In[3] for the temporary file of a notebook cell, and otherwise filename."""
    shell = get_ipython_shell()
    label = shell.compile.format_code_name(filename) if shell is not None else None
    return escape_surrogates(str(label[1]) if label else filename)


def _matches_pattern(pattern: re.Pattern[str] | str | None, text: str) -> bool:
    """Match as the warnings module does, whose default filters hold a plain string."""
    return pattern is None or (pattern == text if isinstance(pattern, str) else bool(pattern.match(text)))


class WarningState:
    """The warning filters at the time of a launch. They, not the later ones, apply to its warnings."""

    def __init__(self, filters: list[Any]) -> None:
        """filters must be resolved for the caller's module and line."""
        self.filters = filters
        self._shown: set[tuple[str, str, str, int]] = set()
        self._active_filters: object = None
        """The list that warnings.filters was when _shown was filled. catch_warnings installs another."""

    def can_raise(self, category: type[Warning]) -> bool:
        """Return whether some warning of category, or of a subclass, would be raised as an exception."""
        for action, message, filter_category, _, _ in self.filters:
            is_covered = issubclass(category, filter_category)
            if action == "error" and (is_covered or issubclass(filter_category, category)):
                return True
            if is_covered and message is None:
                break
        return False

    def get_action(self, category: type[Warning], text: str) -> str:
        actions = (
            action
            for action, message, filter_category, _, _ in self.filters
            if issubclass(category, filter_category) and _matches_pattern(message, text)
        )
        return next(actions, "default")

    def show_warning(self, category_name: str, text: str, filename: str, lineno: int) -> None:
        category = _resolve_category(category_name)
        action = self.get_action(category, text)
        if self._active_filters is not warnings.filters:
            self._active_filters, self._shown = warnings.filters, set()
        occurrence = (category_name, text, filename, lineno)
        if action == "always" or (action != "ignore" and occurrence not in self._shown):
            self._shown.add(occurrence)
            warnings.showwarning(category(text), category, filename, lineno)


def _pickle_filters(filters: list[Any]) -> bytes:
    """Return nothing unless a filter raises: all other actions are applied when the warning is shown."""
    return pack_object(filters).data if any(item[0] == "error" for item in filters) else b""


def _resolve_category(name: str) -> type[Warning]:
    """Return the warning class called module:qualified_name, or UserWarning if it cannot be rebuilt here."""
    module, _, qualified_name = name.partition(":")
    try:
        category: type[Warning] = reduce(getattr, qualified_name.split("."), importlib.import_module(module))  # type: ignore[assignment]
        category("")
    except (ImportError, AttributeError, TypeError):
        return UserWarning
    return category


class CallerState:
    """How the calling line treats floating-point conditions and warnings."""

    def __init__(
        self,
        filters: list[Any],
        error_modes: tuple[Any, ...],
        module_name: str,
        lineno: int,
        setups: tuple[bytes, ...],
    ) -> None:
        self._setups = setups
        self._error_modes = dict(zip(_CONDITION_FLAGS, error_modes, strict=True))
        # Tasks report these conditions as warnings, which no filter may raise or drop.
        handled = [
            ("always", re.compile(f"{condition} encountered"), RuntimeWarning, None, 0)
            for condition, mode in self._error_modes.items()
            if mode in _HANDLER_MODES
        ]
        resolved = [
            (action, message, category, None, 0)
            for action, message, category, filter_module, filter_lineno in filters
            if filter_lineno in (0, lineno) and _matches_pattern(filter_module, module_name)
        ]
        self.warning_state = WarningState(handled + resolved)
        self.has_error_handler = bool(handled)
        """A mode is "call" or "log". The handler runs in this process, before the launch takes effect."""
        self.raises_on_floating_point = (
            self.has_error_handler or "raise" in error_modes or self.warning_state.can_raise(RuntimeWarning)
        )
        divide, over, under, invalid = ("warn" if mode in _HANDLER_MODES else mode for mode in error_modes)
        self.environment = Environment((divide, over, under, invalid), _pickle_filters(handled + resolved))
        """For a built-in operation, whose warnings count as issued by the calling line."""
        self._filters = handled + filters
        self._function_filters = _pickle_filters(self._filters)

    @cached_property
    def _all_function_filters(self) -> bytes:
        """For a function that records its own warnings, and so depends on every action."""
        return pack_object(self._filters).data

    def make_environment(self, stage: Stage, directory: bytes) -> Environment:
        """The warnings of a user's function have their own module and line."""
        filters = self._function_filters if stage.per_tile else self.environment.warning_filters
        if (manifest := get_user_manifest(stage)) is None:
            return Environment(self.environment.error_state, filters, directory, setups=self._setups)
        if ("warnings", "catch_warnings") in manifest.platform_globals:
            filters = self._all_function_filters
        settings = capture_settings(manifest, self._setups)
        packages = list_required_packages(manifest)
        return Environment(self.environment.error_state, filters, directory, settings, packages, self._setups)

    def call_error_handler(self, texts: Iterable[str]) -> set[str]:
        """Pass the handled conditions among the texts of RuntimeWarnings to np.geterrcall(). Return those."""
        handler: Any = np.geterrcall()
        handled = set()
        for text in dict.fromkeys(texts):
            condition = text.partition(" encountered in ")[0]
            if (mode := self._error_modes.get(condition)) not in _HANDLER_MODES:
                continue
            if handler is None:
                raise NameError(f"np.errstate has mode={mode!r} for {condition}, but no handler is set")
            if mode == "call":
                handler(condition, _CONDITION_FLAGS[condition])
            else:
                handler.write(f"Warning: {text}\n")
            handled.add(text)
        return handled


class _FilterSet:
    """One value of warnings.filters, and the CallerState that it gives to each caller."""

    def __init__(self, filters: list[Any]) -> None:
        self.filters = filters
        self.linenos = {lineno for *_, lineno in filters}
        self.states: dict[tuple[Any, ...], CallerState] = {}


_recent_filter_sets: list[_FilterSet] = []


def capture_caller_state(module_name: str, lineno: int, session: object = None) -> CallerState:
    """Return the current state for a line of a module. make_environment needs the session."""
    for filter_set in _recent_filter_sets:
        if filter_set.filters == warnings.filters:
            break
    else:
        filter_set = _FilterSet(list(warnings.filters))
        _recent_filter_sets[:] = [filter_set, *_recent_filter_sets[:7]]
    setups = registered_setups.get(session, ()) if registered_setups and session else ()
    key = (tuple(np.geterr().values()), module_name, lineno if lineno in filter_set.linenos else 0, setups)
    if (state := filter_set.states.get(key)) is None:
        state = filter_set.states[key] = CallerState(filter_set.filters, *key)
        # Stages can be fused only if they share this object.
        for other in filter_set.states.values():
            if other.warning_state.filters == state.warning_state.filters:
                state.warning_state = other.warning_state
    return state


def get_module_name(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def _capture_user_state() -> CallerState:
    frame = find_user_call()[0]
    return capture_caller_state(get_module_name(frame), frame.f_lineno)


def raises_on_floating_point() -> bool:
    """Return whether a floating-point condition in the user's current line would raise or call a handler."""
    return _capture_user_state().raises_on_floating_point


def is_warning_ignored(category: type[Warning], text: str) -> bool:
    return _capture_user_state().warning_state.get_action(category, text) == "ignore"
