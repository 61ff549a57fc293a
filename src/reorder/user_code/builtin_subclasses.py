"""Copies an instance of a subclass of a built-in type without calling its own methods.

The default reduction passes the contents to __new__, __setitem__ or append, which may convert them again.
Stored array descriptions can name the public functions of this module.
"""

import copyreg
import pickle
from collections import OrderedDict, deque
from contextlib import suppress
from copy import deepcopy
from inspect import CO_VARARGS, CO_VARKEYWORDS
from types import FunctionType
from typing import Any

from msgspec import Struct
from msgspec.structs import asdict

from reorder.user_code.task_scope import get_task_scope
from reorder.user_code.user_modules import is_user_code
from reorder.user_code.value_identity import compute_value_digest

_BUILTIN_TYPES = (bytes, complex, deque, dict, float, frozenset, int, list, set, str, tuple)
_CONSTRUCTED_TYPES = (OrderedDict, deque, frozenset, set)
"""Their reductions call the class, and include the attributes."""
_FILLING_METHODS = ("__new__", "__setitem__", "append", "extend")
_CREATING_METHODS = ("__reduce__", "__reduce_ex__", "__getnewargs__", "__getnewargs_ex__")
_REDUCING_METHODS = (*_CREATING_METHODS, "__getstate__", "__setstate__")
_HEAP_TYPE_FLAG = 1 << 9


def reduce_builtin_subclass(value: Any) -> Any:
    """Return NotImplemented if the default reduction is right, or if the class defines its own."""
    value_type: Any = type(value)
    if not (issubclass(value_type, _BUILTIN_TYPES) and is_user_code(value_type)):
        return NotImplemented
    is_constructed = issubclass(value_type, _CONSTRUCTED_TYPES)
    names = (*_FILLING_METHODS, "__init__") if is_constructed else _FILLING_METHODS
    is_own_namespace = issubclass(value_type, dict) and value_type.__dictoffset__ and vars(value) is value
    if not (is_own_namespace or _overrides_any(value_type, names)) or _overrides_any(
        value_type, _REDUCING_METHODS
    ):
        return NotImplemented
    reduction: tuple[Any, ...] = value.__reduce_ex__(2) + (None,) * 3
    constructor, arguments, state, elements, pairs = reduction[:5]
    state = value if is_own_namespace else state
    if constructor is vars(copyreg)["__newobj__"]:
        arguments = arguments[1:]
        with suppress(Exception):  # A result that its class interns must resolve to the client's instance.
            if get_task_scope() is not None and value_type.__new__(value_type, *arguments) is value:
                return NotImplemented
    elif not (is_constructed and constructor is value_type):
        return NotImplemented
    contents = state, list(elements or ()), list(_get_inherited(value_type, "items")(value) if pairs else ())
    return create_instance, (value_type, arguments), contents, None, None, fill_instance


def check_struct(value: Any) -> None:
    """Raise for a Struct that its pickle would change, which calls __post_init__ and omits the __dict__."""
    value_type: Any = type(value)
    if not issubclass(value_type, Struct):
        return
    has_state = hasattr(value_type, "__post_init__") or value_type.__dictoffset__
    if not has_state or _overrides_any(value_type, _REDUCING_METHODS):
        return
    fields, attributes = deepcopy((asdict(value), getattr(value, "__dict__", {})))
    expected = _compute_digests(fields | attributes)
    copy = value_type(**fields)
    if _compute_digests(asdict(copy) | getattr(copy, "__dict__", {})) != expected:
        raise pickle.PicklingError(
            f"an instance of {value_type.__qualname__} can be copied only by its constructor, which gives it "
            "other fields or attributes. Use a dataclass"
        )


def _compute_digests(members: dict[str, Any]) -> dict[str, str]:
    return {name: compute_value_digest(item) for name, item in members.items()}


def reduce_without_constructor(value: Any) -> Any:
    """Return NotImplemented unless the default reduction would pass __new__ the wrong arguments."""
    value_type: Any = type(value)
    if type(constructor := value_type.__new__) is not FunctionType:
        return NotImplemented
    base, code = tuple if issubclass(value_type, tuple) else object, constructor.__code__
    required_count = code.co_argcount - 1 - len(constructor.__defaults__ or ())
    takes_elements = base is tuple and code.co_argcount == 1 and code.co_flags & CO_VARARGS
    needs_arguments = takes_elements or required_count > (base is tuple)
    has_parameters = (
        code.co_argcount > 1 or code.co_kwonlyargcount or code.co_flags & (CO_VARARGS | CO_VARKEYWORDS)
    )
    if (
        not (needs_arguments or (has_parameters and base is object))
        or any(getattr(value_type, name, None) is not getattr(base, name, None) for name in _CREATING_METHODS)
        or any(
            not item.__flags__ & _HEAP_TYPE_FLAG for item in value_type.__mro__ if item not in (base, object)
        )
        or value_type in copyreg.dispatch_table
    ):
        return NotImplemented
    _, _, *state = value.__reduce_ex__(2)
    if not needs_arguments:
        return allocate_instance, (value_type,), *state
    elements = (tuple(tuple.__iter__(value)),) if base is tuple else ()
    return base.__new__, (value_type, *elements), *state


def allocate_instance(value_type: Any) -> Any:
    """Without arguments, __new__ may select another class, as that of scipy.stats.Normal does."""
    value = value_type.__new__(value_type)
    return value if type(value) is value_type else object.__new__(value_type)


def _overrides_any(value_type: type, names: tuple[str, ...]) -> bool:
    return any(is_user_code(getattr(value_type, name, None)) for name in names)


def _get_inherited(value_type: type, name: str) -> Any:
    methods = (getattr(base, name) for base in value_type.__mro__ if name in vars(base))
    return next(method for method in methods if not is_user_code(method))


def create_instance(value_type: type, arguments: tuple[Any, ...]) -> Any:
    value = _get_inherited(value_type, "__new__")(value_type, *arguments)
    if issubclass(value_type, _CONSTRUCTED_TYPES):
        _get_inherited(value_type, "__init__")(value, *arguments)
    return value


def fill_instance(value: Any, contents: tuple[Any, list[Any], list[tuple[Any, Any]]]) -> None:
    state, elements, pairs = contents
    for element in elements:
        _get_inherited(type(value), "append")(value, element)
    for key, item in pairs:
        _get_inherited(type(value), "__setitem__")(value, key, item)
    attributes, slots = state if type(state) is tuple else (state, None)
    if attributes is value:
        object.__setattr__(value, "__dict__", value)
    elif attributes:
        vars(value).update(attributes)
    for name, item in (slots or {}).items():
        object.__setattr__(value, name, item)
