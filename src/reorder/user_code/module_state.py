"""Gives a module that travels as source text the globals and code that it has in the driver.

The driver pickles each global, class attribute and function body by itself. The executor runs the source,
pickles the same items, and replaces those that differ. Equal items keep their identity, as a sentinel must.
"""

import pickle
import re
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from importlib import import_module
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import cloudpickle
from xxhash import xxh3_128_intdigest

from reorder.user_code.code_loading import is_task_running
from reorder.user_code.random_streams import pickle_with_streams
from reorder.user_code.user_modules import INSTALLED_ATTRIBUTE, is_user_module

MAX_MODULE_STATE_BYTES = 32 << 20
MAX_DESCRIBED_DEPTH = 3
_FUNCTION_PARTS = ("__code__", "__defaults__", "__kwdefaults__")
_ABSENT = object()
_RESERVED_ATTRIBUTE = re.compile(r"__\w+__|_[^_]\w*_|_abc_impl|_is_protocol|_is_runtime_protocol")
"""The attributes that the interpreter, enum, abc and typing give a class."""


class ItemState(NamedTuple):
    fingerprint: int | str
    """The hash of its pickle, or a description if it cannot be pickled."""
    data: bytes | None
    """None if it cannot be pickled, or if its pickle exceeds MAX_MODULE_STATE_BYTES."""


ModuleState = dict[tuple[str, ...], ItemState]
"""By path of attribute names."""


def capture_modules(names: Iterable[str]) -> dict[str, ModuleState]:
    return {
        name: {
            path: _capture_item(value, pickle_with_streams) for path, value in _list_items(sys.modules[name])
        }
        for name in names
    }


def restore_modules(states: dict[str, ModuleState]) -> None:
    if not is_task_running():
        return
    for module, state in zip(list(map(import_module, states)), states.values(), strict=True):
        for path, expected in state.items():
            if (owner := _find_owner(module, path)) is None:
                continue
            name = path[-1]
            value = getattr(owner, name, None) if name in _FUNCTION_PARTS else vars(owner).get(name, _ABSENT)
            # An item with a random generator pickles differently here, so it is always replaced.
            if (
                value is not _ABSENT
                and _capture_item(value, cloudpickle.dumps).fingerprint == expected.fingerprint
            ):
                continue
            if expected.data is None:
                raise RuntimeError(
                    f"{module.__name__}.{'.'.join(path)} differs from the value that its source file gives "
                    f"it, and cannot be pickled in MAX_MODULE_STATE_BYTES={MAX_MODULE_STATE_BYTES}. Pass it "
                    f"as an argument, create it inside the function, or set {INSTALLED_ATTRIBUTE} = True in "
                    "the module to let each executor import its own copy"
                )
            _assign_item(owner, name, pickle.loads(expected.data))


def _assign_item(owner: Any, name: str, value: Any) -> None:
    if name == "registry" and type(owner) is FunctionType and hasattr(owner, "dispatch"):
        for argument_type, function in value.items():  # Of functools.singledispatch.
            vars(owner)["register"](argument_type, function)
    else:
        setattr(owner, name, value)


def _capture_item(value: object, dump: Callable[[object], bytes], depth: int = 0) -> ItemState:
    try:
        data = dump(value)
    except Exception:
        parts = _list_contents(value) if depth < MAX_DESCRIBED_DEPTH else []
        fingerprints = [_capture_item(part, dump, depth + 1).fingerprint for part in parts]
        return ItemState(f"{type(value).__qualname__}{fingerprints}", None)
    return ItemState(xxh3_128_intdigest(data), data if len(data) <= MAX_MODULE_STATE_BYTES else None)


def _list_contents(value: object) -> list[Any]:
    """Return what the user can have changed inside an object. A library's own fields differ by process."""
    if isinstance(value, ContextVar):
        return [value.get(None)]
    if isinstance(value, threading.local) or is_user_module(type(value).__module__):
        value = getattr(value, "__dict__", {})
    if isinstance(value, dict):
        return [*value, *value.values()]
    return list(value) if isinstance(value, list | tuple) else []


def _find_owner(module: ModuleType, path: tuple[str, ...]) -> Any:
    owner: Any = module
    for name in path[:-1]:
        owner = getattr(owner, "__dict__", {}).get(name)
    return owner


def _list_items(module: ModuleType) -> Iterator[tuple[tuple[str, ...], Any]]:
    """Yield the globals, each followed by its parts if it is a function or class that module defines."""
    for name, value in list(vars(module).items()):
        if name.startswith("__") or isinstance(value, ModuleType):
            continue
        yield (name,), value
        yield from _list_function_parts((name,), value, module)
        if isinstance(value, type | FunctionType) and value.__module__ == module.__name__:
            for attribute, member in list(vars(value).items()):
                if not _RESERVED_ATTRIBUTE.fullmatch(attribute):
                    yield (name, attribute), member
                yield from _list_function_parts((name, attribute), member, module)


def _list_function_parts(
    path: tuple[str, ...], value: object, module: ModuleType
) -> list[tuple[tuple[str, ...], Any]]:
    if type(value) is not FunctionType or value.__globals__ is not vars(module):
        return []
    return [((*path, name), getattr(value, name)) for name in _FUNCTION_PARTS]
