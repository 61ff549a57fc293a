"""Gives a module that travels as source text the globals and code that it has in the driver.

The driver pickles each global, class attribute and function body by itself. The executor runs the source,
pickles the same items, and replaces those that differ. Equal items keep their identity, as a sentinel must.
"""

import io
import pickle
import re
import sys
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import cached_property, partial, reduce
from importlib import import_module
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import cloudpickle
from cloudpickle.cloudpickle import (
    _DYNAMIC_CLASS_TRACKER_BY_CLASS,
    _get_or_create_tracker_id,
    _should_pickle_by_reference,
)
from xxhash import xxh3_128_intdigest

from reorder.user_code.cache_entries import fill_cache, select_sent_entries
from reorder.user_code.captures import check_capturable
from reorder.user_code.code_facts import analyze_code, get_function_state, read_cells
from reorder.user_code.code_loading import create_function, set_function_state
from reorder.user_code.handles import is_assigned_by_program, list_contents
from reorder.user_code.object_graph import CACHED_FUNCTION_TYPE
from reorder.user_code.random_streams import GENERATOR_TYPES, reduce_generator
from reorder.user_code.reductions import (
    PickledCall,
    get_module_attributes,
    list_function_arguments,
    reduce_standard_object,
    register_implementations,
)
from reorder.user_code.setups import get_handle, setup_handles
from reorder.user_code.substitutes import Substitutes
from reorder.user_code.task_scope import get_task_scope
from reorder.user_code.user_modules import (
    is_user_code,
)

MAX_MODULE_STATE_BYTES = 32 << 20
_FUNCTION_PARTS = ("__code__", "__defaults__", "__kwdefaults__")
_WRAPPER_ATTRIBUTES: dict[type, tuple[str, ...]] = {
    CACHED_FUNCTION_TYPE: ("__wrapped__",),
    cached_property: ("func",),
    classmethod: ("__func__",),
    property: ("fget", "fset", "fdel"),
    staticmethod: ("__func__",),
}
_CELL_PREFIX = "<cell>"
_ENTRIES_NAME = "<entries>"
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
Locations = dict[int, tuple[str]]
"""By id, the arguments of get_module_object for each object whose copy would not be equal."""


class _StatePickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Unlike cloudpickle, it keeps the shared cells of closures, and the globals of module_names."""

    def __init__(
        self, file: io.BytesIO, module_names: Collection[str], locations: Locations, draws_seeds: bool
    ) -> None:
        """locations are those of the objects of earlier globals, which are pickled as references."""
        super().__init__(file)
        self._locations = locations
        self._module_names, self._draws_seeds = module_names, draws_seeds
        self.substitutes = Substitutes()
        self._cells: dict[int, PickledCall] = {}
        self._namespaces: dict[int, dict[str, Any]] = {}

    def persistent_id(self, value: object) -> object:
        return self.substitutes.find_substitute(value)

    def reducer_override(self, value: Any) -> Any:
        check_capturable(value)
        if id(value) in self._locations:
            return get_module_object, self._locations[id(value)]
        if id(value) in setup_handles:
            return get_handle, setup_handles[id(value)][0]
        if self._draws_seeds and issubclass(type(value), GENERATOR_TYPES):
            return reduce_generator(value)
        if type(value) is FunctionType and not _should_pickle_by_reference(value):
            return self._reduce_function(value)
        if (reduction := reduce_standard_object(value)) is not NotImplemented:
            return reduction
        return super().reducer_override(value)

    def _reduce_function(self, function: FunctionType) -> tuple[Any, ...]:
        facts, namespace = (
            analyze_code(function.__code__, function.__code__.co_filename),
            function.__globals__,
        )
        state, name = get_function_state(function, facts), namespace.get("__name__", "")
        owner: object = self._namespaces.setdefault(id(namespace), get_module_attributes(namespace))
        if name in self._module_names and vars(sys.modules[name]) is namespace:
            owner = PickledCall(import_module, name)
            state[1].clear()
        return (
            create_function,
            list_function_arguments(function, owner, self._cells),
            state,
            None,
            None,
            set_function_state,
        )


def _pickle_state(
    module_names: Collection[str], locations: Locations, draws_seeds: bool, value: object
) -> bytes:
    pickler = _StatePickler(buffer := io.BytesIO(), module_names, locations, draws_seeds)
    pickler.substitutes.add_user_values([value])
    pickler.dump(value)
    return pickler.substitutes.wrap_pickle(buffer.getvalue())


def capture_modules(names: Collection[str]) -> dict[str, ModuleState]:
    locations, all_locations = Locations(), locate_module_objects(names)
    dump, states = partial(_pickle_state, names, locations, True), {name: ModuleState() for name in names}
    for name in names:
        for path, value in _list_items(sys.modules[name]):
            if path[-1] == _ENTRIES_NAME:  # An entry may refer to a later global.
                entries = select_sent_entries(value, all_locations)
                states[name][path] = ItemState(0, _pickle_state(names, all_locations, True, entries))
                continue
            state = states[name][path] = _capture_item(value, dump)
            is_opaque = len(path) == 1 and str(state.fingerprint).endswith("[]")
            if is_opaque and is_assigned_by_program(name, path[0]):
                states[name][path] = ItemState("It cannot be compared with the value of the source.", None)
            _add_locations(locations, name, path)
    return states


def list_tracking_ids(names: Iterable[str]) -> list[tuple[str, tuple[str, ...], str]]:
    """Return the module name, the path and cloudpickle's id of each class that the modules define."""
    return [
        (name, path, _get_or_create_tracker_id(value))
        for name in names
        for path, value in _list_items(sys.modules[name])
        if isinstance(value, type) and value.__module__ == name
    ]


def set_tracking_ids(tracking_ids: list[tuple[str, tuple[str, ...], str]]) -> None:
    """An exception is pickled by value after its module is gone, and must resolve to the client's class."""
    for name, path, tracking_id in tracking_ids if get_task_scope() else ():
        if isinstance(class_object := reduce(_get_member, path, import_module(name)), type):
            _DYNAMIC_CLASS_TRACKER_BY_CLASS.setdefault(class_object, tracking_id)


def locate_module_objects(names: Iterable[str]) -> Locations:
    locations: Locations = {}
    for module_name in names:
        for name in list(vars(sys.modules[module_name])):
            _add_locations(locations, module_name, (name,))
    return locations


def _add_locations(locations: Locations, module_name: str, path: tuple[str, ...]) -> None:
    if len(path) == 1:
        for index, item in enumerate(_list_elements(vars(sys.modules[module_name])[path[0]])):
            if _is_compared_by_identity(type(item)):
                locations.setdefault(id(item), (f"{module_name}:{path[0]}:{index}",))


def _is_compared_by_identity(value_type: Any) -> bool:
    return value_type is object or (
        value_type.__eq__ is object.__eq__ and is_user_code(value_type) and not issubclass(value_type, type)
    )


def get_module_object(location: str) -> Any:
    """location is one string, because an interned name would share its memo entry in only one process."""
    module_name, name, index = location.split(":")
    return _list_elements(getattr(import_module(module_name), name))[int(index)]


def _list_elements(value: Any) -> list[Any]:
    elements = (
        [*value, *value.values()] if type(value) is dict else value if type(value) in (list, tuple) else ()
    )
    return [value, *elements]


def restore_modules(states: dict[str, ModuleState]) -> None:
    if get_task_scope() is None:
        return
    locations: Locations = {}
    dump = partial(_pickle_state, states, locations, False)
    for module, state in zip(list(map(import_module, states)), states.values(), strict=True):
        for path, expected in state.items():
            _restore_item(module, path, expected, dump)
            _add_locations(locations, module.__name__, path)
        # The client has deleted these, or the file has gained them since its import.
        for path in [path for path, _ in _list_items(module) if path not in state]:
            if isinstance(owner := _find_owner(module, path), ModuleType | type) and path[-1] in vars(owner):
                delattr(owner, path[-1])


def _restore_item(
    module: ModuleType, path: tuple[str, ...], expected: ItemState, dump: Callable[[object], bytes]
) -> None:
    if (owner := _find_owner(module, path)) is None:
        return
    value = _get_member(owner, path[-1])
    # An item with a random generator pickles differently here, so it is always replaced.
    if value is not _ABSENT and _capture_item(value, dump).fingerprint == expected.fingerprint:
        return
    if expected.data is None:
        raise RuntimeError(
            f"{module.__name__}.{'.'.join(path)} differs from the value that its source file gives "
            f"it, or may do so, and cannot be pickled in MAX_MODULE_STATE_BYTES={MAX_MODULE_STATE_BYTES}. "
            "Assign a handle in a function that you pass to client.register_setup, and return large data "
            "from a function with functools.cache"
        )
    _assign_item(owner, path[-1], pickle.loads(expected.data))


def _assign_item(owner: Any, name: str, value: Any) -> None:
    if name == "registry" and type(owner) is FunctionType and hasattr(owner, "dispatch"):
        register_implementations(owner, value)
    elif name == _ENTRIES_NAME:
        if type(owner) is CACHED_FUNCTION_TYPE:  # The file may have been edited.
            fill_cache(owner, (value, {}))
    else:
        setattr(owner, name, value)


def _capture_item(
    value: object, dump: Callable[[object], bytes], ancestor_ids: tuple[int, ...] = ()
) -> ItemState:
    try:
        data = dump(value)
    except Exception:
        parts = [] if id(value) in ancestor_ids else list_contents(value)
        fingerprints = [_capture_item(part, dump, (*ancestor_ids, id(value))).fingerprint for part in parts]
        return ItemState(f"{type(value).__qualname__}{fingerprints}", None)
    return ItemState(xxh3_128_intdigest(data), data if len(data) <= MAX_MODULE_STATE_BYTES else None)


def _get_member(owner: Any, name: str) -> Any:
    if name.startswith(_CELL_PREFIX):
        return _read_cells(owner).get(name, _ABSENT)
    if name in _FUNCTION_PARTS or name in _WRAPPER_ATTRIBUTES.get(type(owner), ()):
        return getattr(owner, name, None)
    return getattr(owner, "__dict__", {}).get(name, _ABSENT)


def _read_cells(function: Any) -> dict[str, Any]:
    values = read_cells(function) if type(function) is FunctionType else {}
    return {_CELL_PREFIX + function.__code__.co_freevars[index]: value for index, value in values.items()}


def _find_owner(module: ModuleType, path: tuple[str, ...]) -> Any:
    owner = reduce(_get_member, path[:-1], module)
    return None if owner is _ABSENT else owner


def _list_items(module: ModuleType) -> Iterator[tuple[tuple[str, ...], Any]]:
    """Yield the globals, each followed by its parts if it is a function or class that module defines."""
    for name, value in list(vars(module).items()):
        if not (name.startswith("__") or isinstance(value, ModuleType)):
            yield (name,), value
            yield from _list_parts((name,), value, module, ())


def _list_parts(
    path: tuple[str, ...], value: Any, module: ModuleType, ancestor_ids: tuple[int, ...]
) -> Iterator[tuple[tuple[str, ...], Any]]:
    """Yield what the pickle of value only names: the code of functions, and the attributes of classes."""
    if id(value) in ancestor_ids:
        return
    members = {name: getattr(value, name) for name in _WRAPPER_ATTRIBUTES.get(type(value), ())}
    if type(value) is CACHED_FUNCTION_TYPE and value.__module__ == module.__name__:
        yield (*path, _ENTRIES_NAME), value
    if type(value) is FunctionType:
        members = _read_cells(value)
        for name in _FUNCTION_PARTS if value.__globals__ is vars(module) else ():
            yield (*path, name), getattr(value, name)
    is_definition = isinstance(value, type | FunctionType) and value.__module__ == module.__name__
    if is_definition and not (isinstance(value, type) and path[-1].startswith(_CELL_PREFIX)):
        members |= vars(value)
        for name, member in list(vars(value).items()):
            if not _RESERVED_ATTRIBUTE.fullmatch(name):
                yield (*path, name), member
    for name, member in members.items():
        yield from _list_parts((*path, name), member, module, (*ancestor_ids, id(value)))
