"""Gives a module that travels as source text the globals and code that it has in the driver.

The driver pickles each global, class attribute and function body by itself. The executor runs the source,
pickles the same items, and replaces those that differ. Equal items keep their identity, as a sentinel must.
"""

import pickle
import sys
from collections.abc import Iterable, Iterator
from importlib import import_module
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import cloudpickle
from xxhash import xxh3_128_intdigest

from reorder.primitives.code_loading import is_task_running
from reorder.primitives.user_modules import INSTALLED_ATTRIBUTE

MAX_MODULE_STATE_BYTES = 32 << 20
_FUNCTION_PARTS = ("__code__", "__defaults__", "__kwdefaults__")
_ABSENT = object()


class ItemState(NamedTuple):
    fingerprint: int | str
    """The hash of its pickle, or the name of its type if it cannot be pickled."""
    data: bytes | None
    """None if it cannot be pickled, or if its pickle exceeds MAX_MODULE_STATE_BYTES."""


ModuleState = dict[tuple[str, ...], ItemState]
"""By path of attribute names."""


def capture_modules(names: Iterable[str]) -> dict[str, ModuleState]:
    return {
        name: {path: _capture_item(value) for path, value in _list_items(sys.modules[name])} for name in names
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
            if value is not _ABSENT and _capture_item(value).fingerprint == expected.fingerprint:
                continue
            if expected.data is None:
                raise RuntimeError(
                    f"{module.__name__}.{'.'.join(path)} differs from the value that its source file gives "
                    f"it, and cannot be pickled in MAX_MODULE_STATE_BYTES={MAX_MODULE_STATE_BYTES}. Pass it "
                    f"as an argument, create it inside the function, or set {INSTALLED_ATTRIBUTE} = True in "
                    "the module to let each executor import its own copy"
                )
            setattr(owner, name, pickle.loads(expected.data))


def _capture_item(value: object) -> ItemState:
    try:
        data = cloudpickle.dumps(value)
    except Exception:
        return ItemState(type(value).__qualname__, None)
    return ItemState(xxh3_128_intdigest(data), data if len(data) <= MAX_MODULE_STATE_BYTES else None)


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
        if isinstance(value, type) and value.__module__ == module.__name__:
            for attribute, member in vars(value).items():
                if not attribute.startswith("_"):
                    yield (name, attribute), member
                yield from _list_function_parts((name, attribute), member, module)


def _list_function_parts(
    path: tuple[str, ...], value: object, module: ModuleType
) -> list[tuple[tuple[str, ...], Any]]:
    if type(value) is not FunctionType or value.__globals__ is not vars(module):
        return []
    return [((*path, name), getattr(value, name)) for name in _FUNCTION_PARTS]
