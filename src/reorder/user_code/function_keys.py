"""Keys under which a pickled function can be cached: equal keys imply equal code and captured values."""

import math
from collections.abc import Hashable
from functools import partial
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

import numpy as np
from cloudpickle.cloudpickle import _should_pickle_by_reference

from reorder.user_code.classification import list_extensible_classes
from reorder.user_code.code_facts import analyze_code, get_function_state
from reorder.user_code.purity import list_runtime_members
from reorder.user_code.user_modules import find_imported_names, is_user_module

MAX_KEYED_OBJECTS = 256
MAX_KEYED_STRING_LENGTH = 1024
_NUMPY_NUMBER_TYPES = frozenset(np.dtype(code).type for code in "?bBhHiIlLqQefdFD")
NUMBER_TYPES = _NUMPY_NUMBER_TYPES | {bool, int, float}


class _NoKeyError(Exception):
    pass


def make_function_key(value: object) -> Hashable | None:
    """Return None unless value consists of a few functions and constants. The key refers to no user data."""
    try:
        key: Hashable = _KeyBuilder().make_key(value)
    except _NoKeyError:
        return None
    return key, *[len(vars(class_object)) for _, class_object in list_extensible_classes()]


class _KeyBuilder:
    def __init__(self) -> None:
        self._object_count = 0
        self._mutable_indices: dict[int, int] = {}
        """A second reference to a mutable object is keyed by its index, as in a pickle."""

    def make_key(self, value: Any) -> Any:
        self._object_count += 1
        if self._object_count > MAX_KEYED_OBJECTS:
            raise _NoKeyError
        value_type = type(value)
        if value is None or (value_type is str and len(value) < MAX_KEYED_STRING_LENGTH):
            return value
        if value_type in (bool, int, np.ufunc):
            return value_type, value
        if value_type is float:
            return value_type, value.hex(), value is np.nan, value is math.nan
        if value_type in _NUMPY_NUMBER_TYPES:
            return value_type, value.tobytes()
        if value_type is tuple:
            return value_type, *map(self.make_key, value)
        if value_type is ModuleType and value.__spec__ is not None and not is_user_module(value.__name__):
            return value_type, value, len(vars(value))  # A manifest lists only the attributes that exist.
        if value_type is BuiltinFunctionType and isinstance(value.__self__, ModuleType):
            return value_type, value
        if (members := list_runtime_members(value)) is not None:
            return value_type, *map(self.make_key, members)
        if value_type not in (FunctionType, partial):
            raise _NoKeyError
        if id(value) in self._mutable_indices:
            return "reference", self._mutable_indices[id(value)]
        self._mutable_indices[id(value)] = len(self._mutable_indices)
        if value_type is FunctionType:
            return self._make_function_key(value)
        return value_type, self.make_key(
            (value.func, value.args, *value.keywords.items(), *vars(value).items())
        )

    def _make_function_key(self, function: FunctionType) -> Hashable:
        code, namespace = function.__code__, function.__globals__
        is_global = namespace.get(function.__qualname__) is function
        if is_global and not is_user_module(function.__module__) and _should_pickle_by_reference(function):
            return FunctionType, function
        if find_imported_names(code, namespace.get("__package__")):
            raise _NoKeyError
        facts = analyze_code(code, code.co_filename)
        attributes, global_values, cell_values, submodules = get_function_state(function, facts)
        for name in ("__kwdefaults__", "__dict__"):
            attributes[name] = tuple(attributes.get(name, {}).items())
        annotations = repr(attributes.pop("__annotations__", None))
        state = self.make_key((*attributes.values(), *global_values.values(), *cell_values.values()))
        module = (namespace.get("__name__"), id(namespace), id(namespace.get("__spec__")), is_global)
        indices = self._mutable_indices
        cells = tuple([indices.setdefault(id(cell), len(indices)) for cell in function.__closure__ or ()])
        modules = tuple([(item, len(vars(item))) for item in submodules])
        return (
            facts.data,
            module,
            *attributes,
            *global_values,
            *cell_values,
            cells,
            modules,
            annotations,
            state,
        )
