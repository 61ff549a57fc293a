"""Copies a subclass of msgspec.Struct, whose fields and options are fixed when the class is created.

Stored array descriptions can name the public functions of this module.
"""

from contextlib import suppress
from functools import partial
from operator import methodcaller
from types import resolve_bases
from typing import Any, get_type_hints

import msgspec
from cloudpickle.cloudpickle import (
    _DYNAMIC_CLASS_TRACKER_BY_CLASS,
    _DYNAMIC_CLASS_TRACKER_BY_ID,
    _make_skeleton_class,
)

from reorder.user_code.class_loading import _prepare_class, forget_earlier_class
from reorder.user_code.code_facts import read_annotations
from reorder.user_code.reductions import PickledCall


def describe_struct(
    class_object: Any, arguments: list[Any], attributes: dict[str, Any]
) -> tuple[Any, tuple[Any, ...], dict[str, Any]]:
    """Complete the arguments and the attributes of class_pickling.describe_class."""
    annotations, names = read_annotations(class_object), class_object.__struct_fields__
    defaults = dict(zip(reversed(names), reversed(class_object.__struct_defaults__), strict=False))
    fields = {
        name: _describe_field(encoded_name, defaults.get(name, msgspec.NODEFAULT))
        for name, encoded_name in zip(names, class_object.__struct_encode_fields__, strict=True)
        if name in annotations
    }
    config = class_object.__struct_config__
    options = {name: getattr(config, name) for name in dir(config) if not name.startswith("_")}
    options["kw_only"] = not fields.keys() <= set(class_object.__match_args__)
    options["tag"] = False if config.tag is None else config.tag
    # Without the globals of the class, msgspec would take the string "ClassVar[...]" for a field's type.
    namespace = arguments[3] | fields | {"__annotations__": {name: annotations[name] for name in fields}}
    namespace.pop("__slots__", None)
    if hasattr(class_object, "__post_init__"):
        namespace["__post_init__"] = PickledCall(methodcaller, "__post_init__")
        attributes = {"__post_init__": class_object.__post_init__} | attributes
    attributes = {
        name: item for name, item in attributes.items() if not name.startswith(("__struct_", "__msgspec_"))
    }
    attributes["__annotations__"] = annotations
    with suppress(Exception):  # msgspec would evaluate the strings in the globals of the task's module.
        hints = get_type_hints(class_object, include_extras=True)
        attributes["__annotations__"] = {name: hints[name] for name in annotations}
    return create_struct, (options, *arguments[:3], namespace, *arguments[4:]), attributes


def create_struct(options: dict[str, Any], metaclass: type, *arguments: Any) -> Any:
    """metaclass and arguments are those of cloudpickle's _make_skeleton_class."""
    _, bases, namespace, tracking_id, _ = arguments
    forget_earlier_class(tracking_id)  # Its defaults are those of an earlier launch, and cannot be assigned.
    make_skeleton = partial(_make_skeleton_class, partial(metaclass, **options))
    return _prepare_class(
        make_skeleton,
        arguments,
        (namespace["__module__"], namespace["__qualname__"]),
        metaclass,
        resolve_bases(bases),
    )


def reduce_returned_struct(value: Any) -> Any:
    """Return NotImplemented unless value is a subclass of msgspec.Struct that the client has sent."""
    if issubclass(type(value), type(msgspec.Struct)) and value in _DYNAMIC_CLASS_TRACKER_BY_CLASS:
        return get_tracked_class, (_DYNAMIC_CLASS_TRACKER_BY_CLASS[value],)
    return NotImplemented


def get_tracked_class(tracking_id: str) -> Any:
    return _DYNAMIC_CLASS_TRACKER_BY_ID[tracking_id]


def _describe_field(encoded_name: str, default: Any) -> PickledCall:
    is_factory = (type(default).__module__, type(default).__name__) == ("msgspec._core", "Factory")
    options = {"default_factory": default.factory} if is_factory else {"default": default}
    return PickledCall(partial(msgspec.field, name=encoded_name, **options))
