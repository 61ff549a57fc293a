"""Rebuilds the user's classes while a function is unpickled.

A process has one object for each class, because libraries like Numba cache by class. Each task resets it.
Stored array descriptions can name the public functions of this module, so their names must not change.
"""

import io
import pickle
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from contextvars import ContextVar
from functools import reduce
from importlib import import_module
from types import resolve_bases
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

from cloudpickle.cloudpickle import (
    _DYNAMIC_CLASS_TRACKER_BY_CLASS,
    _DYNAMIC_CLASS_TRACKER_BY_ID,
    _class_setstate,
    _make_skeleton_class,
    _make_skeleton_enum,
)

from reorder.user_code.task_scope import get_task_scope

_METACLASS_HOOKS = ("__prepare__", "__new__", "__init__", "__setattr__")

_original_classes: WeakSet[type] = WeakSet()
_initial_class_attributes: WeakKeyDictionary[type, set[str]] = WeakKeyDictionary()
"""Of each rebuilt class, before its state was set."""
_override_stack: ContextVar[ExitStack | None] = ContextVar("reorder_override_stack", default=None)


def protect_class(class_object: type) -> None:
    """Keep unpickling from modifying a class that this process has defined."""
    if class_object not in _initial_class_attributes:
        _original_classes.add(class_object)


class ProtectingUnpickler(pickle.Unpickler):
    """Loads a result of cloudpickle without overwriting the classes that were passed to protect_class."""

    def find_class(self, module_name: str, name: str) -> Any:
        if (value := super().find_class(module_name, name)) is not _class_setstate:
            return value
        return lambda cls, state: cls if cls in _original_classes else value(cls, state)


def load_with_protection(data: bytes) -> Any:
    return ProtectingUnpickler(io.BytesIO(data)).load() if _original_classes else pickle.loads(data)


def create_class(*arguments: Any) -> Any:
    """Return the class for the arguments of cloudpickle's _make_skeleton_class."""
    metaclass, name, bases, namespace, _, _ = arguments
    location = namespace.get("__module__"), namespace.get("__qualname__", name)
    return _prepare_class(_make_skeleton_class, arguments, location, metaclass, resolve_bases(bases))


def create_enum(*arguments: Any) -> Any:
    """Return the class for the arguments of cloudpickle's _make_skeleton_enum."""
    bases, _, qualified_name, _, module_name, _, _ = arguments
    return _prepare_class(
        _make_skeleton_enum, arguments, (module_name, qualified_name), type(bases[-1]), bases
    )


def _prepare_class(
    make_skeleton: Callable[..., type],
    arguments: tuple[Any, ...],
    location: tuple[str, str],
    metaclass: type,
    bases: Iterable[type],
) -> Any:
    """location is the name of the module and the qualified name. arguments[-2] is the tracking id."""
    scope = get_task_scope()
    class_object: Any
    if scope is not None and location[0] in scope.sources:
        with suppress(AttributeError):  # A function has defined the class.
            protect_class(class_object := reduce(getattr, location[1].split("."), import_module(location[0])))  # type: ignore[arg-type]
            return class_object
    if (class_object := _DYNAMIC_CLASS_TRACKER_BY_ID.get(arguments[-2])) is None:
        hooks = [(owner, name) for owner in metaclass.__mro__ for name in _METACLASS_HOOKS]
        hooks += [(owner, "__init_subclass__") for base in bases for owner in base.__mro__]
        with ExitStack() as stack:
            # The user's hooks have run in the client, and the pickle holds their effects.
            for owner, name in hooks:
                if owner in _initial_class_attributes and name in vars(owner):
                    stack.callback(
                        _get_installed_metaclass(owner).__setattr__, owner, name, vars(owner)[name]
                    )
                    _get_installed_metaclass(owner).__delattr__(owner, name)
            class_object = make_skeleton(*arguments)
        _initial_class_attributes[class_object] = set(vars(class_object))
    if scope is not None and class_object not in scope.classes:
        scope.classes[class_object] = False
        for name in vars(class_object).keys() - _initial_class_attributes.get(
            class_object, vars(class_object)
        ):
            with suppress(AttributeError, TypeError):  # Such as __type_params__, which is assigned again.
                _get_installed_metaclass(class_object).__delattr__(class_object, name)
    return class_object


def forget_earlier_class(tracking_id: str) -> None:
    """Make the running task create its own class, if an earlier task has rebuilt the one with tracking_id."""
    class_object, scope = _DYNAMIC_CLASS_TRACKER_BY_ID.get(tracking_id), get_task_scope()
    if scope is not None and class_object in _initial_class_attributes and class_object not in scope.classes:
        del _DYNAMIC_CLASS_TRACKER_BY_ID[tracking_id]


class ClassReferenceMixin:
    """Makes a pickler replace each rebuilt class by a reference to the client's original."""

    def reducer_override(self, value: Any) -> Any:
        if issubclass(type(value), type) and any(item is value for item in _initial_class_attributes):
            return get_original_class, (_DYNAMIC_CLASS_TRACKER_BY_CLASS[value], value.__qualname__)
        return super().reducer_override(value)  # type: ignore[misc]


def get_original_class(tracking_id: str, qualified_name: str) -> Any:
    if (class_object := _DYNAMIC_CLASS_TRACKER_BY_ID.get(tracking_id)) is None:
        raise pickle.UnpicklingError(
            f"a task could not pickle the class {qualified_name} by value, and the client no longer has it"
        )
    return class_object


def _get_installed_metaclass(class_object: type) -> Any:
    metaclasses: tuple[type, ...] = type(class_object).__mro__
    return next(item for item in metaclasses if item not in _initial_class_attributes)


def _is_complete(class_object: type) -> bool:
    scope = get_task_scope()
    return class_object in _original_classes or (scope is not None and scope.classes.get(class_object, False))


def allocate_instance(
    class_object: Any,
    base: Any,
    base_arguments: tuple[Any, ...],
    constructor: Any,
    arguments: tuple[Any, ...],
) -> Any:
    """The __new__ of an incomplete class may need the registry that is being loaded, so that of base runs."""
    return (
        constructor(*arguments) if _is_complete(class_object) else base.__new__(class_object, *base_arguments)
    )


@contextmanager
def use_captured_attributes() -> Iterator[None]:
    """Until the context exits, unpickling gives the client's own classes the pickled data attributes."""
    with ExitStack() as stack:
        stack.callback(_override_stack.reset, _override_stack.set(stack))
        yield


def _override_attributes(class_object: type, attributes: dict[str, Any], stack: ExitStack) -> None:
    for name in attributes.keys() & vars(class_object).keys() - {"_abc_impl"}:
        if not name.endswith("_") and not hasattr(type(attributes[name]), "__get__"):
            stack.callback(type.__setattr__, class_object, name, vars(class_object)[name])
            type.__setattr__(class_object, name, attributes[name])


def set_class_attributes(class_object: Any, attributes: dict[str, Any]) -> None:
    """As in cloudpickle, _abc_impl stands for the list of the virtual subclasses."""
    if _is_complete(class_object):
        if (stack := _override_stack.get()) is not None:
            _override_attributes(class_object, attributes, stack)
        return
    metaclass = _get_installed_metaclass(class_object)
    for name, value in attributes.items():
        if name != "_abc_impl":
            metaclass.__setattr__(class_object, name, value)
    for subclass in attributes.get("_abc_impl", ()):
        metaclass.register(class_object, subclass)


def set_member_attributes(enum_class: Any, member_name: str, attributes: dict[str, Any]) -> None:
    if not _is_complete(enum_class):
        member = enum_class.__members__[member_name]
        with suppress(TypeError):  # The value is not hashable.
            if enum_class._value2member_map_.get(member._value_) is member:
                del enum_class._value2member_map_[member._value_]
            enum_class._value2member_map_[attributes["_value_"]] = member
        vars(member).update(attributes)


def finish_class(class_object: type, state: tuple[object, list[str]]) -> None:
    """Unpickling the first item of state has set the attributes. The second lists them in their order."""
    if _is_complete(class_object):
        return
    namespace, metaclass = vars(class_object), _get_installed_metaclass(class_object)
    names = dict.fromkeys(name for name in state[1] if name in namespace)
    if [name for name in namespace if name in names] != list(names):
        for name in names:
            value = namespace[name]
            metaclass.__delattr__(class_object, name)
            metaclass.__setattr__(class_object, name, value)
    if (scope := get_task_scope()) is not None:
        scope.classes[class_object] = True


def set_class_state(class_object: type, state: Any) -> None:
    """Only the pickles of releases up to 0.3.0 name this."""
    set_class_attributes(class_object, state[0])
