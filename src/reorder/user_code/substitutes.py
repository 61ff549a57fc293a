"""Keeps the order of the user's sets and the identity of np.nan, for which a pickler calls no reducer.

Stored array descriptions can name the public functions and classes of this module.
"""

import builtins
import dis
import gc
import io
import math
import pickle
from collections import ChainMap
from collections.abc import Iterable, Iterator
from functools import lru_cache, partial, reduce
from inspect import getattr_static, isdatadescriptor
from itertools import pairwise
from operator import is_
from types import CodeType, FunctionType, SimpleNamespace
from typing import Any

import numpy as np

from reorder.user_code.cache_entries import list_plain_data
from reorder.user_code.code_facts import read_cells
from reorder.user_code.deferral import _get_span
from reorder.user_code.object_graph import SCALAR_TYPES
from reorder.user_code.reductions import PickledCall
from reorder.user_code.set_layout import create_frozenset, fill_in_order
from reorder.user_code.user_modules import is_user_code, iterate_code

MAX_LAYOUT_COST = 64**2
"""The sum of the squared lengths of the sets of one pickle that fill_in_order builds."""
MAX_REQUIRED_LAYOUT_COST = 128**2
"""The same for a function that tests for the exact type, whose frozensets count too."""
_NAN_IDS = (id(np.nan), id(math.nan))


class _BuiltinAlias(type):
    """Each of its classes equals its base_type and has that name. Only the operator "is" tells them apart."""

    base_type: Any

    def __init__(cls, *arguments: Any) -> None:
        super().__init__(*arguments)
        cls.__name__ = cls.base_type.__name__

    def __eq__(cls, other: object) -> bool:
        return other is cls or other is cls.base_type

    def __hash__(cls) -> int:
        return hash(cls.base_type)


class _ClientOrder:
    """Iterates in the client's order, which depends on its hash seed, while the elements are unchanged."""

    base_type: Any
    order: Any = ()
    __class__: Any = property(lambda self: self.base_type)

    def __iter__(self: Any) -> Iterator[Any]:
        is_unchanged = len(self) == len(self.order) and self.issuperset(self.order)
        elements: Iterable[Any] = self.order if is_unchanged else self.base_type.__iter__(self)
        return iter(elements)

    def __repr__(self: Any) -> str:
        text = "{" + ", ".join(map(repr, self)) + "}" if self else "set()"
        return text if self.base_type is set else f"frozenset({text})"

    def __reduce__(self: Any) -> tuple[Any, ...]:
        return self.base_type, (list(self),)


class CapturedSet(_ClientOrder, set[Any], metaclass=_BuiltinAlias):
    base_type = set


class CapturedFrozenSet(_ClientOrder, frozenset[Any], metaclass=_BuiltinAlias):
    base_type = frozenset


def create_set(elements: tuple[Any, ...], is_frozen: bool) -> Any:
    """The result has the exact built-in type if that has the same order in this process."""
    result = (frozenset if is_frozen else set)(elements)
    if all(map(is_, result, elements)):
        return result
    ordered = (CapturedFrozenSet if is_frozen else CapturedSet)(elements)
    ordered.order = elements
    return ordered


def fill_set(result: CapturedSet, elements: tuple[Any, ...]) -> None:
    result.update(elements)
    result.order = elements


class _PickledSet:
    def __init__(self, value: set[Any] | frozenset[Any], has_exact_type: bool) -> None:
        self._value, self._has_exact_type = value, has_exact_type

    def __reduce__(self) -> tuple[Any, ...]:
        elements, is_frozen = tuple(self._value), isinstance(self._value, frozenset)
        if self._has_exact_type and is_frozen:
            return create_frozenset, (elements,)
        if self._has_exact_type:
            return set, (), elements, None, None, fill_in_order
        if is_frozen or list_plain_data(elements) or SCALAR_TYPES.issuperset(map(type, elements)):
            return create_set, (elements, is_frozen)
        return CapturedSet, (), elements, None, None, fill_set  # An element may refer to the set.


@lru_cache(maxsize=4096)
def _read_identity_tests(code: CodeType) -> tuple[bool, list[list[str]]]:
    """Return whether code gets a type, and the dotted name right of each "is", or [] for another operand."""
    operands, names, type_count = [], list[str](), 0  # Of the calls of type that are not for a message.
    items = [item for part in iterate_code(code) for item in dis.get_instructions(part)]
    raises = [_get_span(item) for item in items if item.opname == "RAISE_VARARGS"]
    for first, second in pairwise(items):
        if first.opname in ("LOAD_GLOBAL", "LOAD_DEREF"):
            names = [first.argval]
        else:
            names = [*names, first.argval] if names and first.opname == "LOAD_ATTR" else []
        if second.opname == "IS_OP" and first.opname != "LOAD_CONST":
            operands.append(names)
        elif not any(start <= _get_span(first)[0] < end for start, end in raises):
            is_name = type_count > 0 and first.opname == "CALL" and second.argval == "__name__"
            type_count += (names == ["type"]) - is_name
    return type_count > 0, operands


def _can_be_set_type(function: FunctionType, names: list[str]) -> bool:
    cells = {function.__code__.co_freevars[index]: value for index, value in read_cells(function).items()}
    try:
        value = ChainMap(cells, function.__globals__, vars(builtins))[names[0]]
        value = reduce(getattr_static, names[1:], value)
    except (AttributeError, LookupError):  # Only the call determines the operand.
        return True
    return value is set or value is frozenset or isdatadescriptor(value)


def get_nan(is_numpy: bool) -> float:
    return np.nan if is_numpy else math.nan


def substitute_nan(number: object) -> Any:
    return PickledCall(get_nan, number is np.nan) if id(number) in _NAN_IDS else number


class Substitutes:
    """The sets inside the objects of a library are left alone, since it may require the exact type."""

    def __init__(self) -> None:
        self._pending: list[Any] = []
        self._user_values: dict[int, Any] = {}
        self._calls: dict[int, object] = {}
        """By the id of the value that each stands for."""
        self._layout_cost = 0
        self.has_set_subclass = self._gets_type = self._has_identity_test = False

    @property
    def requires_exact_sets(self) -> bool:
        """Whether the code may test "type(value) is set", which a subclass cannot satisfy."""
        return self._gets_type and self._has_identity_test

    def record_function(self, function: FunctionType) -> None:
        gets_type, operands = _read_identity_tests(function.__code__)
        self._gets_type |= gets_type or ["set"] in operands or ["frozenset"] in operands
        self._has_identity_test |= any(_can_be_set_type(function, names) for names in operands)

    def add_user_values(self, values: Iterable[Any]) -> None:
        self._pending += values

    def find_substitute(self, value: Any) -> object:
        if not (id(value) in _NAN_IDS or (type(value) in (set, frozenset) and len(value) > 1)):
            return None
        while self._pending and id(value) not in self._user_values:
            if id(item := self._pending.pop()) not in self._user_values:
                self._user_values[id(item)] = item
                self._pending += gc.get_referents(item) if _is_user_container(type(item)) else ()
        if id(value) in self._user_values and id(value) not in self._calls:
            self._calls[id(value)] = substitute_nan(value) if type(value) is float else self._wrap_set(value)
        return self._calls.get(id(value))

    def _wrap_set(self, value: set[Any] | frozenset[Any]) -> _PickledSet:
        max_cost = MAX_LAYOUT_COST if type(value) is set else 0
        max_cost = MAX_REQUIRED_LAYOUT_COST if self.requires_exact_sets else max_cost
        has_exact_type = self._layout_cost + len(value) ** 2 <= max_cost
        self.has_set_subclass |= not has_exact_type
        self._layout_cost += len(value) ** 2 if has_exact_type else 0
        return _PickledSet(value, has_exact_type)

    def wrap_pickle(self, data: bytes) -> bytes:
        """Return a plain pickle, given one whose persistent ids are results of find_substitute."""
        if self.requires_exact_sets and self.has_set_subclass:
            raise pickle.PicklingError(
                "the function may test 'type(value) is set' or 'is frozenset', but a set that it receives "
                "would be an instance of a subclass, which keeps the order of this process. Use isinstance, "
                "or pass a list"
            )
        return pickle.dumps(PickledCall(load_with_substitutes, data), protocol=5) if self._calls else data


def _is_user_container(value_type: type) -> bool:
    if issubclass(value_type, dict | list | tuple | partial | SimpleNamespace):
        return True
    is_user_type = is_user_code(value_type) or str(value_type.__module__).startswith("reorder.")
    return is_user_type and not issubclass(value_type, type)


class _SubstituteUnpickler(pickle.Unpickler):
    def persistent_load(self, substitute: Any) -> Any:
        return substitute


def load_with_substitutes(data: bytes) -> Any:
    return _SubstituteUnpickler(io.BytesIO(data)).load()
