"""Reads and writes the objects that the globals of an installed module can reach.

No function here calls a method that such an object defines.
"""

import gc
import sys
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from enum import Enum
from functools import lru_cache, partial
from types import (
    CellType,
    FunctionType,
    MappingProxyType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    NoneType,
)
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary, WeakValueDictionary

import numpy as np

from reorder.user_code.package_scope import is_inspected_module, read_namespace
from reorder.user_code.random_streams import GENERATOR_TYPES, is_global_generator
from reorder.user_code.user_modules import get_package_name

Key = str | tuple[Any]
"""The name of an attribute, or a tuple of the key, index or element of an item."""
Members = dict[Key, Any]

SCALAR_TYPES = frozenset([NoneType, bool, int, float, complex, str, bytes])
SEQUENCE_TYPES = (list, set, deque)
"""Their contents are written as a whole."""
CACHED_FUNCTION_TYPE = type(lru_cache(print))
WEAK_DICTIONARY_TYPES = (WeakKeyDictionary, WeakValueDictionary)
MAX_SEARCHED_OBJECTS = 100_000
_WRAPPED_ATTRIBUTES: dict[type, tuple[str, ...]] = {
    CellType: ("cell_contents",),
    MethodType: ("__func__", "__self__"),
    CACHED_FUNCTION_TYPE: ("__wrapped__",),
    classmethod: ("__func__",),
    partial: ("func", "args", "keywords"),
    property: ("fget",),
    staticmethod: ("__func__",),
}
IMMUTABLE_TYPES = (tuple, frozenset, MappingProxyType, *_WRAPPED_ATTRIBUTES.keys() - {CellType})
_STANDARD_RECORD_MODULES = frozenset(["_thread", "argparse", "collections", "configparser", "types"])
HANDLE_MODULES = (
    "_weakrefset:",
    "weakref:",
    "dask.",
    "distributed.",
    "llvmlite.",
    "matplotlib.",
    "numba.",
    "xarray.backends.",
)
"""The pickles of their objects hold random identifiers or the history of a process."""
_DATA_PACKAGES = frozenset(["_contextvars", "array", "numpy", "pandas", "scipy", "xarray"])
_INTERPRETER_ATTRIBUTES = frozenset(
    """__abstractmethods__ __all__ __annotate__ __annotate_func__ __annotations__ __annotations_cache__
    __builtins__ __cached__ __dataclass_fields__ __dataclass_params__ __dict__ __doc__ __file__ __loader__
    __orig_bases__ __parameters__ __path__ __signature__ __slotnames__ __spec__ __warningregistry__
    __weakref__ _abc_impl""".split()  # noqa: SIM905
)


class Marker(Enum):
    ABSENT = 0


CACHED_RESULT_KEY = "<result>"
"""The member of a cached function without parameters."""
CACHED_TABLES_KEY = "<tables>"
"""The member of another cached function: its entries that are dictionaries or lists of plain data."""


def is_generator(value: object) -> bool:
    types = (np.random.Generator, *GENERATOR_TYPES)
    return issubclass(type(value), types) and not is_global_generator(value)


def is_code(value: object) -> bool:
    return issubclass(type(value), FunctionType | type | ModuleType)


def has_generator(value: object) -> bool:
    """Return whether value holds a random generator, other than through a module or a class."""
    pending, seen_ids = deque([value]), set[int]()
    while pending and len(seen_ids) < MAX_SEARCHED_OBJECTS:
        if type(item := pending.popleft()) in SCALAR_TYPES or id(item) in seen_ids:
            continue
        seen_ids.add(id(item))
        if is_generator(item):
            return True
        if type(item) is FunctionType:
            pending += item.__closure__ or ()
        elif not (is_code(item) or is_global_generator(item) or is_interpreter_container(item)):
            pending += gc.get_referents(item)
    return False


def is_interpreter_container(value: object) -> bool:
    if type(value) is dict:
        return value is sys.modules or ("__spec__" in value and "__name__" in value)
    return value is sys.path or value is sys.argv or value is sys.meta_path


def _list_slots(value_type: Any) -> tuple[Any, ...] | None:
    """Return the descriptors of an instance's slots, or None if its attributes are not inspected."""
    module_name = str(value_type.__module__)
    if not (is_inspected_module(module_name) or module_name in _STANDARD_RECORD_MODULES):
        return None
    if issubclass(value_type, (Enum, np.ndarray, int, float, str, bytes, *GENERATOR_TYPES)):
        return None
    slots = tuple(
        item
        for base in value_type.__mro__
        if "__slots__" in vars(base)
        for item in vars(base).values()
        if type(item) is MemberDescriptorType
    )
    has_attributes = value_type.__dictoffset__ or value_type.__name__ == "_local"
    return slots if slots or has_attributes else None


get_slots: Callable[[type], tuple[Any, ...] | None] = lru_cache(maxsize=16384)(_list_slots)


def get_attribute_dictionary(value: Any) -> Any:
    if issubclass(type(value), type):
        return gc.get_referents(type.__dict__["__dict__"].__get__(value))[0]
    bases: tuple[Any, ...] = type(value).__mro__
    for base in bases:
        if base.__module__ in ("builtins", "_thread") and "__getattribute__" in vars(base):
            with suppress(AttributeError, TypeError):
                if type(attributes := base.__getattribute__(value, "__dict__")) is dict:
                    return attributes
            break
    return {}


def read_module_members(module: ModuleType) -> Members:
    """A submodule becomes an attribute of its package in each process that imports it."""
    namespace = read_namespace(module)
    return {
        name: value
        for name, value in list(namespace.items())
        if name not in _INTERPRETER_ATTRIBUTES
        and value is not sys.modules.get(f"{namespace.get('__name__')}.{name}", Marker.ABSENT)
    }


def read_members(value: Any) -> Members | None:
    """Return the attributes and items of value, or None if it is only identified as a whole."""
    if (value_type := type(value)) in SCALAR_TYPES or issubclass(value_type, ModuleType):
        return None
    if value_type is FunctionType:
        return _read_function_members(value)
    if value_type in _WRAPPED_ATTRIBUTES:
        with suppress(ValueError, AttributeError):  # A cell is empty.
            return {name: getattr(value, name) for name in _WRAPPED_ATTRIBUTES[value_type]}
        return {}
    if issubclass(value_type, type):
        is_inspected = is_inspected_module(value.__module__) and not issubclass(value, Enum)
        return _read_attributes(value) if is_inspected else None
    if is_interpreter_container(value):
        return None
    members = _read_items(value)
    if (slots := get_slots(value_type)) is not None:
        members = (members or {}) | _read_attributes(value)
        for slot in slots:
            with suppress(AttributeError):
                members[slot.__name__] = slot.__get__(value)
    return members


def _read_function_members(function: FunctionType) -> Members | None:
    """An empty __dict__ is a member too, since it receives the function's first attribute."""
    if not is_inspected_module(function.__module__):
        return None
    names = ("__defaults__", "__kwdefaults__", "__closure__")
    members: Members = {name: item for name in names if (item := getattr(function, name))}
    return members | {"__dict__": function.__dict__}


def _read_attributes(value: object) -> Members:
    attributes = list(get_attribute_dictionary(value).items())
    return {name: item for name, item in attributes if name not in _INTERPRETER_ATTRIBUTES}


def _read_items(value: Any) -> Members | None:
    if issubclass(value_type := type(value), dict):
        mapping_type: Any = OrderedDict if issubclass(value_type, OrderedDict) else dict
        items: Members = {(key,): item for key, item in list(mapping_type.items(value))}
        return items | {"default_factory": value.default_factory} if value_type is defaultdict else items
    if value_type is MappingProxyType:
        return {"mapping": gc.get_referents(value)[0]}
    for base in (list, tuple, deque):
        if issubclass(value_type, base):
            return {(index,): item for index, item in enumerate(list(base.__iter__(value)))}
    if value_type in (set, frozenset):
        return dict.fromkeys(zip(list(value)))
    return None


def read_any_members(owner: Any) -> Members:
    is_module = issubclass(type(owner), ModuleType)
    return read_module_members(owner) if is_module else read_members(owner) or {}


def read_variable(holder: Any, name: str) -> Any:
    """holder is a namespace, a cell, or a function whose attribute is name."""
    if type(holder) is CellType:
        return Marker.ABSENT if holder == CellType() else holder.cell_contents
    return getattr(holder, name) if type(holder) is FunctionType else holder.get(name, Marker.ABSENT)


def write_member(owner: Any, key: Key, value: Any) -> None:
    """Bypass the __setattr__ of an instance, which may be frozen or may have effects."""
    if isinstance(key, tuple):
        base: Any = next(
            item for item in type(owner).__mro__ if item.__module__ in ("builtins", "collections")
        )
        base.pop(owner, key[0], None) if value is Marker.ABSENT else base.__setitem__(owner, key[0], value)
    elif issubclass(type(owner), type):
        type.__delattr__(owner, key) if value is Marker.ABSENT else type.__setattr__(owner, key, value)
    elif key == "__class__" and issubclass(type(value), type):
        vars(object)["__class__"].__set__(owner, value)
    elif type(owner) is FunctionType:
        setattr(owner, key, value if value is not Marker.ABSENT else {} if key == "__dict__" else None)
    elif type(owner) in (CellType, defaultdict) or any(
        slot.__name__ == key for slot in get_slots(type(owner)) or ()
    ):
        object.__delattr__(owner, key) if value is Marker.ABSENT else object.__setattr__(owner, key, value)
    elif value is Marker.ABSENT:
        get_attribute_dictionary(owner).pop(key, None)
    else:
        get_attribute_dictionary(owner)[key] = value


def list_contents(owner: object, members: Members) -> list[Any]:
    """Return the argument of write_contents that gives owner the items of members, or their order."""
    lists_keys = issubclass(type(owner), set | dict)
    return [key[0] if lists_keys else item for key, item in members.items() if type(key) is tuple]


def write_contents(owner: Any, contents: list[Any]) -> None:
    if issubclass(type(owner), dict):
        mapping_type: Any = OrderedDict if issubclass(type(owner), OrderedDict) else dict
        for key in filter(partial(dict.__contains__, owner), contents):
            mapping_type.__setitem__(owner, key, mapping_type.pop(owner, key))
        return
    base: Any = next(item for item in SEQUENCE_TYPES if issubclass(type(owner), item))
    base.clear(owner)
    (base.update if base is set else base.extend)(owner, contents)


def is_buffer(value: object) -> bool:
    """Return whether value is data without members that can change in place, such as an array."""
    value_type = type(value)
    is_data = get_package_name(str(value_type.__module__)) in _DATA_PACKAGES and not callable(value)
    is_constant = issubclass(value_type, (np.generic, np.dtype, np.random.Generator, *GENERATOR_TYPES))
    is_file = issubclass(value_type, np.memmap)
    is_constant |= str(value_type.__module__).startswith(HANDLE_MODULES)
    return (is_data or issubclass(value_type, bytearray | np.ndarray)) and not (is_constant or is_file)


class Site(NamedTuple):
    """Where an object is, as far as the code that writes it could tell."""

    module_name: str
    global_name: str
    name: str
    """Of the last attribute on the way to the object."""
    packages: frozenset[str]
    """Of the module, and of the classes on the way."""

    def enter_member(self, owner: object, key: Key) -> "Site":
        if type(key) is not str:
            return self
        if issubclass(owner_type := type(owner), ModuleType):
            return Site(self.module_name, key, key, self.packages)
        if owner_type is FunctionType or owner_type in _WRAPPED_ATTRIBUTES:
            return self
        packages = _add_packages(self.packages, owner if issubclass(owner_type, type) else owner_type)
        return Site(self.module_name, self.global_name, key, packages)


@lru_cache(maxsize=16384)
def _add_packages(packages: frozenset[str], class_object: type) -> frozenset[str]:
    names = (str(base.__module__) for base in class_object.__mro__)
    return packages.union(get_package_name(name) for name in names if is_inspected_module(name))


def make_module_site(module_name: str) -> Site:
    return Site(module_name, "", "", frozenset([get_package_name(module_name)]))


def iterate_objects(
    value: object, site: Site, seen: dict[int, object], follows_code: bool = True
) -> Iterator[tuple[Any, Members | None, Site]]:
    """Yield value and what it reaches, if not in seen: each object with members, and each buffer."""
    pending = [(value, site)]
    while pending:
        item, site = pending.pop()
        if id(item) in seen or (not follows_code and is_code(item)):
            continue
        members = read_members(item)
        if members is not None or is_buffer(item):
            seen[id(item)] = item
            yield item, members, site
            pending += [
                (member, site.enter_member(item, key))
                for key, member in (members or {}).items()
                if type(member) not in SCALAR_TYPES
            ]
