"""Pickles the items of reorder.map so that they form one object graph with its function.

Each item has a pickle of its own, which refers by index to the objects that travel with the function: all
code, the objects that the function reaches too, and the generators that several items hold.
"""

import io
import pickle
import random
import sys
from collections import Counter
from collections.abc import Sequence
from datetime import date, timedelta
from decimal import Decimal
from pathlib import PurePath
from types import BuiltinFunctionType, CellType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from reorder.user_code.cache_entries import list_plain_data
from reorder.user_code.code_facts import analyze_code, get_function_state
from reorder.user_code.code_loading import set_function_state
from reorder.user_code.code_pickling import CodePickler
from reorder.user_code.library_caches import is_callback_registry, round_callback_counter
from reorder.user_code.named_callables import is_numba_object
from reorder.user_code.object_graph import CACHED_FUNCTION_TYPE, SCALAR_TYPES, is_code
from reorder.user_code.random_streams import is_global_generator, reduce_generator
from reorder.user_code.reductions import list_function_arguments, reject_file_handle
from reorder.user_code.substitutes import CapturedSet
from reorder.user_code.user_modules import get_imported_module, get_package_name, is_user_code

_PICKLING_PACKAGES = sys.stdlib_module_names | {"cloudpickle", "numpy", "reorder"}
"""An item names their definitions itself, so that a retry with other types of data has the same kernel."""
_IMMUTABLE_TYPES = (*SCALAR_TYPES, date, timedelta, Decimal, PurePath, np.number, np.bool_, np.datetime64)


class SharedObjects:
    def __init__(self) -> None:
        self.values: list[Any] = []
        self.forced_ids: set[int] = set()
        """Of the objects that are shared although they are no code."""
        self.has_set_subclass = False
        self._indices: dict[int, int] = {}
        self._templates: dict[tuple[int, int], FunctionType] = {}

    def get_template(self, function: FunctionType) -> FunctionType:
        """Return a function with only the code and the globals of function, and share it."""
        code, namespace = function.__code__, function.__globals__
        if (key := (id(code), id(namespace))) not in self._templates:
            template = self._templates[key] = FunctionType(
                code, namespace, closure=tuple(CellType() for _ in code.co_freevars)
            )
            self._indices[id(template)] = len(self.values)
            self.values.append(template)
        return self._templates[key]

    def find_index(self, value: Any) -> int | None:
        """Return None for a value that belongs in the pickle of an item."""
        if id(value) not in self._indices:
            if not (id(value) in self.forced_ids or _is_shared_code(value)):
                return None
            self._indices[id(value)] = len(self.values)
            self.values.append(value)
        return self._indices[id(value)]


def _is_shared_code(value: Any) -> bool:
    if issubclass(type(value), ModuleType) or type(value) in (CACHED_FUNCTION_TYPE, np.ufunc):
        return True
    if not is_code(value):
        return is_numba_object(value)
    module = sys.modules.get(value.__module__)
    is_named = getattr(module, "__dict__", {}).get(value.__qualname__) is value
    if type(value) is FunctionType and "<" in value.__qualname__ and not vars(value):
        return False  # Its variables belong to the item.
    return not is_named or is_user_code(value) or get_package_name(value.__module__) not in _PICKLING_PACKAGES


class PickledItem(NamedTuple):
    data: bytes
    generators: list[Any]
    """Those that no other item holds. They keep their own streams, and the task returns their states."""
    mutable_objects: dict[int, Any]
    """By id."""
    named_paths: tuple[bytes, ...]


class _ItemPickler(CodePickler):
    def __init__(self, shared: SharedObjects) -> None:
        self._shared = shared
        self._generators: list[Any] = []
        self._mutable_objects: dict[int, Any] = {}
        super().__init__(captures_modules=True, renews_locks=True)

    def pickle_item(self, item: object, states: list[tuple[Any, Any]] | None) -> PickledItem:
        self._substitutes.add_user_values([item])
        self.dump(item)
        if self._substitutes.has_set_subclass and not self._shared.has_set_subclass:
            self._shared.has_set_subclass = True
            self._shared.values.append(CapturedSet)  # The function's pickler checks the code for it.
        states = list_generator_states(self._generators) if states is None else states
        mutable_objects = dict(self._mutable_objects)
        self.dump((states, paths := self._classifier.list_named_paths()))
        return PickledItem(self._buffer.getvalue(), [item for item, _ in states], mutable_objects, paths)

    def persistent_id(self, value: Any) -> object:
        if type(value) in SCALAR_TYPES or type(value) is tuple:
            return super().persistent_id(value)
        index = self._shared.find_index(value)
        is_named = is_code(value) and "<" not in getattr(value, "__qualname__", "")
        if index is None and not (is_named or issubclass(type(value), BuiltinFunctionType | np.dtype)):
            self._mutable_objects[id(value)] = value
        return super().persistent_id(value) if index is None else index

    def reducer_override(self, value: Any) -> Any:
        reject_file_handle(value, "an argument of a task")
        if (qmc := get_imported_module("scipy.stats.qmc")) and issubclass(type(value), qmc.QMCEngine):
            self._generators.append(value)
        reduction = super().reducer_override(value)
        if reduction is NotImplemented and is_callback_registry(value):
            return round_callback_counter(value.__reduce_ex__(5))
        return reduction

    def _reduce_generator(self, generator: Any) -> Any:
        if is_global_generator(generator) or isinstance(generator, random.SystemRandom):
            return reduce_generator(generator)
        self._generators.append(generator)
        return NotImplemented

    def _reduce_function(self, function: FunctionType) -> Any:
        if not self._is_copied(function):
            return NotImplemented
        facts = analyze_code(function.__code__, function.__code__.co_filename)
        attributes, _, cell_values, submodules = get_function_state(function, facts)
        state = attributes, dict[str, Any](), cell_values, submodules
        self._substitutes.add_user_values(state)
        cells = list_function_arguments(function, None, self._cells)[2]
        return (
            copy_function,
            (self._shared.get_template(function), cells),
            state,
            None,
            None,
            set_function_state,
        )

    def _has_unvisited_class(self, value: object) -> bool:
        return False


def copy_function(template: FunctionType, cells: tuple[CellType, ...]) -> FunctionType:
    return FunctionType(template.__code__, template.__globals__, closure=cells)


def pickle_item(
    item: object, shared: SharedObjects, states: list[tuple[Any, Any]] | None = None
) -> PickledItem:
    """states is the result of list_generator_states for the item's own generators, by default all of them."""
    return _ItemPickler(shared).pickle_item(item, states)


def _get_generator_state(generator: Any) -> Any:
    """Of a quasi-random engine, only the plain data: its generators are restored in place."""
    if hasattr(generator, "__setstate__"):
        return generator.__reduce__()[2]
    return {name: value for name, value in vars(generator).items() if list_plain_data(value)}


def list_generator_states(generators: Sequence[Any]) -> list[tuple[Any, Any]]:
    return [(generator, _get_generator_state(generator)) for generator in generators]


def restore_generator(generator: Any, state: Any) -> None:
    (getattr(generator, "__setstate__", None) or vars(generator).update)(state)


def find_common_generators(items: Sequence[PickledItem]) -> set[int]:
    """Return the ids of the generators that several of items hold."""
    counts = Counter(id(generator) for item in items for generator in item.generators)
    return {key for key, count in counts.items() if count > 1}


class _ItemUnpickler(pickle.Unpickler):
    def __init__(self, data: bytes, shared_values: Sequence[Any]) -> None:
        super().__init__(io.BytesIO(data))
        self._shared_values = shared_values

    def persistent_load(self, key: Any) -> Any:
        """key is an index of shared_values, or a substitute."""
        return self._shared_values[key] if type(key) is int else key


def load_item(data: bytes, shared_values: Sequence[Any]) -> tuple[Any, list[Any], tuple[bytes, ...]]:
    """Return the item, its own generators, and its strings that could name a file."""
    unpickler = _ItemUnpickler(data, shared_values)
    item, (states, named_paths) = unpickler.load(), unpickler.load()
    for generator, state in states:
        restore_generator(generator, state)
    return item, [generator for generator, _ in states], named_paths


def _is_immutable_type(element_type: type) -> bool:
    is_cftime = get_package_name(str(element_type.__module__)) == "cftime"
    return is_cftime or (issubclass(element_type, _IMMUTABLE_TYPES) and not is_user_code(element_type))


def copy_object_array(values: Any) -> Any:
    """Return an array with copies of the elements, whose code keeps the globals of this process."""
    if all(map(_is_immutable_type, set(map(type, values.flat)))):
        return values.copy()
    return load_item(pickle_item(values, shared := SharedObjects()).data, shared.values)[0]
