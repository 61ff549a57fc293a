"""In the client: finds how the globals of installed packages differ from those of a fresh import."""

import sys
from contextvars import ContextVar, copy_context
from types import FunctionType, MethodType
from typing import Any, NamedTuple

from reorder.user_code.fresh_import import Description, FreshState
from reorder.user_code.object_graph import (
    IMMUTABLE_TYPES,
    SCALAR_TYPES,
    SEQUENCE_TYPES,
    Key,
    Marker,
    Members,
    Site,
    is_generator,
    list_contents,
    make_module_site,
    read_members,
    read_module_members,
)
from reorder.user_code.reachability import ReachableState
from reorder.user_code.value_identity import STANDARD_STREAM_TEXT, identify_keys, identify_value

MAX_DEPTH = 100
"""A deeper object is sent as a whole."""
_BUILTIN_INDEX_MODULES = ("toolz._signatures",)
"""Their tables are keyed by built-in functions, which a notebook and its debugger replace."""

Path = tuple[Key, ...]
"""The name of a module, followed by the keys of members."""


class RemovedKey(NamedTuple):
    identifier: tuple[str, int]
    """As in identify_keys."""


class Change(NamedTuple):
    owner_path: Path
    key: Key | RemovedKey | None
    """None if value is the whole contents of a list or set, or the keys of a dictionary in their order."""
    value: Any
    site: Site
    """Of value."""
    fresh_text: str | None = None
    """The result of identify_value in the fresh import, if that has the member."""

    @property
    def was_empty(self) -> bool:
        return self.fresh_text in (None, "None", "False")


def _is_equivalent(text: str, fresh_text: str) -> bool:
    """Two objects of one type cannot be compared if one of them has no pickle, and so no digest."""
    if text == fresh_text:
        return True
    return "()" in (text[-2:], fresh_text[-2:]) and text.rpartition("(")[0] == fresh_text.rpartition("(")[0]


def _is_console_object(value: object, description: Description | None) -> bool:
    """Return whether value is a stream, a prompt or the shell that an import finds in a notebook."""
    if type(value) is MethodType and str(value.__module__).startswith("ipykernel."):
        return True
    if description == STANDARD_STREAM_TEXT:
        return hasattr(type(value), "write")
    return description == "None" and str(type(value).__module__).startswith(("IPython.", "ipykernel."))


def _has_other_code(value: Any, fresh_text: str) -> bool:
    """Return whether value is the package's own function, with a body that the program has assigned."""
    if type(value) is not FunctionType or value.__globals__.get("__name__") != value.__module__:
        return False
    name = value.__qualname__
    is_same_function = fresh_text == f"{value.__module__}:{name}:{name}"
    return is_same_function and value.__code__.co_qualname != name and not value.__closure__


def _has_other_order(identifiers: dict[Any, Key], fresh: dict[Any, Description]) -> bool:
    """Return whether assigning the changed items of a dictionary would leave its keys in another order."""
    keys = {item: key[0] for item, key in identifiers.items() if type(key) is tuple}
    is_reordered = list(keys) != list({item: None for item in fresh if item in keys} | keys)
    return is_reordered and SCALAR_TYPES.issuperset(map(type, keys.values()))


class PackageComparison:
    def __init__(self, fresh: FreshState, reachable: ReachableState) -> None:
        self.changes: list[Change] = []
        self.counterparts: dict[int, tuple[Path, Any]] = {}
        """By index in fresh.objects: the path of an executor's object, and the client's equivalent."""
        self._fresh = fresh
        for name, descriptions in fresh.modules.items():
            if name in reachable.globals and name not in _BUILTIN_INDEX_MODULES:
                module, names = sys.modules[name], reachable.globals[name]
                members = read_module_members(module)
                deleted_names = descriptions.keys() - members.keys()
                if name not in reachable.reflected_modules:
                    deleted_names &= reachable.names
                self._compare_members(
                    (name,),
                    module,
                    {key: value for key, value in members.items() if key in names},
                    {key: item for key, item in descriptions.items() if key in names or key in deleted_names},
                    make_module_site(name),
                )

    def _compare_members(
        self, path: Path, owner: object, members: Members, fresh: dict[Any, Description], site: Site
    ) -> bool:
        """Record the changes of owner's members. Return False if only another owner can hold them."""
        identifiers = dict(zip(identify_keys(members), members, strict=True))
        changes = []
        for identifier, key in identifiers.items():
            value, description = members[key], fresh.get(identifier)
            if _is_console_object(value, description):
                continue
            if type(description) is str and _is_equivalent(identify_value(value), description):
                continue
            member_site = site.enter_member(owner, key)
            fresh_text = self._fresh.objects[description].text if type(description) is int else description
            if _has_other_code(value, str(fresh_text)):
                self.changes.append(Change((*path, key), "__code__", value.__code__, member_site, ""))
            elif not isinstance(description, int):
                changes.append(Change(path, key, value, member_site, description))
            elif not self._match_object((*path, key), value, description, member_site):
                changes.append(Change(path, key, value, member_site, self._fresh.objects[description].text))
        for identifier in [item for item in fresh if item not in identifiers]:
            removed = identifier if type(identifier) is str else RemovedKey(identifier)
            changes.append(Change(path, removed, Marker.ABSENT, site.enter_member(owner, identifier), ""))
        if changes and (issubclass(type(owner), IMMUTABLE_TYPES) or changes[0].key == "__closure__"):
            return False
        if issubclass(type(owner), SEQUENCE_TYPES) and any(type(item.key) is not str for item in changes):
            changes = [item for item in changes if type(item.key) is str]
            changes.append(Change(path, None, list_contents(owner, members), site, "" if fresh else None))
        if issubclass(type(owner), dict) and _has_other_order(identifiers, fresh):
            changes.append(Change(path, None, list_contents(owner, members), site, ""))
        self.changes += changes
        return True

    def _match_object(self, path: Path, value: Any, index: int, site: Site) -> bool:
        """Return whether an executor's own object can stand for value, once its members are assigned."""
        if index in self.counterparts:
            return self.counterparts[index][1] is value
        if type(value) is ContextVar and value in copy_context():  # An import sets it for one task at most.
            return False
        members, (text, descriptions) = read_members(value), self._fresh.objects[index]
        # Each executor's copy of a generator would draw the same numbers.
        if is_generator(value) or len(path) > MAX_DEPTH or identify_value(value, members is not None) != text:
            return False
        if type(value) not in (
            tuple,
            frozenset,
        ):  # Whether equal ones are one object depends on the compiler.
            self.counterparts[index] = (path, value)
        change_count, counterpart_count = len(self.changes), len(self.counterparts)
        if descriptions is None or self._compare_members(path, value, members or {}, descriptions, site):
            return True
        del self.changes[change_count:]
        while len(self.counterparts) > counterpart_count:
            self.counterparts.popitem()
        self.counterparts.pop(index, None)
        return False
