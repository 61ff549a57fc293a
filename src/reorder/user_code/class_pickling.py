"""Pickles a class by value, in an order in which it has its methods before any instance is rebuilt.

The globals of a method can hold instances of its class, whose unpickling calls __hash__ or __setstate__.
"""

import gc
import numbers
import sys
from collections import abc
from enum import Enum, IntEnum
from types import FunctionType, MemberDescriptorType, ModuleType
from typing import Any

import msgspec

from reorder.user_code import class_loading, code_loading
from reorder.user_code.code_facts import read_annotations
from reorder.user_code.object_graph import SCALAR_TYPES
from reorder.user_code.reductions import PickledCall
from reorder.user_code.struct_classes import describe_struct
from reorder.user_code.user_modules import is_user_code

MAX_RANKED_OBJECTS = 64
_NEW_ARGUMENT_METHODS = ("__getnewargs__", "__getnewargs_ex__")
_ENUM_MEMBER_ATTRIBUTES = frozenset(["_name_", "_sort_order_", "_inverted_", "__objclass__"])
_REGISTERED_BASES: list[Any] = [
    *(getattr(numbers, name) for name in numbers.__all__),
    *(getattr(abc, prefix + name) for prefix in ("", "Mutable") for name in ("Mapping", "Sequence", "Set")),
]
"""The standard abstract classes that a class can join only by inheritance or by registration."""


class _LoadOrder(IntEnum):
    CONSTANT = 0
    DATA = 1
    USER_CODE = 2
    USER_INSTANCE = 3
    ALLOCATOR = 4
    """The __new__ of a singleton or of interned instances needs the registry that holds them."""


def describe_class(
    class_object: type, reduction: tuple[Any, ...]
) -> tuple[Any, tuple[Any, ...], dict[str, Any]]:
    """Return the constructor, its arguments and the attributes, given the reduction of cloudpickle.

    That loses the slots, the qualified name, the order of the attributes and the aliases of an Enum.
    """
    arguments, state, namespace = list(reduction[1]), reduction[2][0], vars(class_object)
    members = class_object.__members__ if issubclass(class_object, Enum) else {}
    attributes = {
        name: state.get(name, value)
        for name, value in namespace.items()
        if (name in state or not name.startswith("_"))
        and name not in (*members, "__slotnames__", "__annotations_cache__")
        and not (type(value) is MemberDescriptorType and value.__objclass__ is class_object)
    }
    if sys.version_info >= (3, 14) and (annotations := read_annotations(class_object)):
        attributes["__annotations__"] = annotations
    if issubclass(class_object, Enum):
        arguments[3] = {name: _get_member_data(member) for name, member in members.items()}
        return class_loading.create_enum, tuple(arguments), attributes
    arguments[3] = arguments[3] | {"__qualname__": class_object.__qualname__}
    if "__slots__" in namespace and not issubclass(class_object, tuple):  # NamedTuple sets its own.
        arguments[3]["__slots__"] = namespace["__slots__"]
    if issubclass(class_object, msgspec.Struct):
        return describe_struct(class_object, arguments, attributes)
    return class_loading.create_class, tuple(arguments), attributes


def _get_member_data(member: Any) -> Any:
    """The __new__ of an Enum can give a member another value than the number or string that it is."""
    data_type = member._member_type_
    return data_type.__getnewargs__(member)[0] if data_type in (int, float, str, bytes) else member._value_


def list_methods(attribute: Any) -> list[FunctionType]:
    """Return the functions of which attribute consists, if it consists of nothing else."""
    parts = [attribute.__func__] if type(attribute) in (classmethod, staticmethod) else [attribute]
    if type(attribute) is property:
        parts = [item for item in (attribute.fget, attribute.fset, attribute.fdel) if item is not None]
    return parts if all(type(item) is FunctionType for item in parts) else []


def list_class_assignments(
    class_object: type, attributes: dict[str, Any], method_states: dict[FunctionType, tuple[Any, ...]]
) -> list[PickledCall]:
    """Return the calls that set attributes, and the states of the methods that are pickled without one."""
    later_calls: list[tuple[_LoadOrder, PickledCall]] = []
    first_attributes = {}
    for name, value in attributes.items():
        is_method = any(method in method_states for method in list_methods(value))
        if name == "__new__" and not _has_new_arguments(class_object):
            call = PickledCall(class_loading.set_class_attributes, class_object, {name: value})
            later_calls.append((_LoadOrder.ALLOCATOR, call))
        elif is_method or not (order := _find_load_order(value, class_object)):
            first_attributes[name] = value
        else:
            order = _LoadOrder.CONSTANT if list_methods(value) else order
            later_calls.append(
                (order, PickledCall(class_loading.set_class_attributes, class_object, {name: value}))
            )
    calls = [PickledCall(class_loading.set_class_attributes, class_object, first_attributes)]
    for method, (*groups, submodules) in method_states.items():
        constants: list[dict[Any, Any]] = [{} for _ in groups]
        for index, group in enumerate(groups):
            for key, value in group.items():
                if order := _find_load_order(value, class_object):
                    state = (*({key: value} if item is group else {} for item in groups), ())
                    later_calls.append((order, PickledCall(code_loading.set_function_state, method, state)))
                else:
                    constants[index][key] = value
        calls.append(PickledCall(code_loading.set_function_state, method, (*constants, ())))
        if submodules:
            later_calls.append((_LoadOrder.USER_CODE, PickledCall(code_loading.select_last, submodules)))
    for name, member in class_object.__members__.items() if issubclass(class_object, Enum) else ():
        if values := {key: item for key, item in vars(member).items() if key not in _ENUM_MEMBER_ATTRIBUTES}:
            call = PickledCall(class_loading.set_member_attributes, class_object, name, values)
            later_calls.append((_find_load_order(values, class_object), call))
    calls += [
        PickledCall(base.register, class_object)
        for base in _REGISTERED_BASES
        if issubclass(class_object, base) and base not in class_object.__mro__
    ]
    return calls + [call for _, call in sorted(later_calls, key=lambda item: item[0])]


def _has_new_arguments(class_object: type) -> bool:
    return any(type(getattr(class_object, name, None)) is FunctionType for name in _NEW_ARGUMENT_METHODS)


def reduce_with_new_arguments(value: Any) -> Any:
    """Return NotImplemented unless value has __getnewargs__, and a copy is complete without its __new__."""
    class_object: Any = type(value)
    base = next(item for item in class_object.__mro__ if "__new__" in vars(item) and not is_user_code(item))
    if (
        not any(is_user_code(getattr(class_object, name, None)) for name in _NEW_ARGUMENT_METHODS)
        or base not in (object, bytes, complex, float, int, str, tuple)
        or any(
            getattr(class_object, name) is not getattr(object, name)
            for name in ("__reduce__", "__reduce_ex__", "__getstate__")
        )
    ):
        return NotImplemented
    constructor, arguments, *state = value.__reduce_ex__(4)
    base_arguments = () if base is object else base.__getnewargs__(value)
    return (
        class_loading.allocate_instance,
        (class_object, base, base_arguments, constructor, arguments),
        *state,
    )


def _find_load_order(value: object, class_object: type) -> _LoadOrder:
    if type(value) in SCALAR_TYPES or type(value) is ModuleType or value is class_object:
        return _LoadOrder.CONSTANT
    order, objects = _LoadOrder.DATA, [value]
    for item in objects:
        if issubclass(type(item), FunctionType | type | ModuleType):
            order = _LoadOrder.USER_CODE if is_user_code(item) else order
        elif type(item) not in SCALAR_TYPES:
            if type(item) is class_object or is_user_code(type(item)):
                return _LoadOrder.USER_INSTANCE
            objects += gc.get_referents(item)[: MAX_RANKED_OBJECTS - len(objects)]
    return order
