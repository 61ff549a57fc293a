"""Finds which of many watched objects have changed."""

import gc
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import chain, islice
from operator import is_
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from reorder.user_code.object_graph import (
    IMMUTABLE_TYPES,
    SCALAR_TYPES,
    WEAK_DICTIONARY_TYPES,
    Marker,
    Members,
    get_attribute_dictionary,
    get_slots,
    is_code,
    read_members,
)
from reorder.user_code.value_identity import compute_value_digest, identify_value

_WATCH_GROUP_SIZE = 128
MAX_ACCEPTED_COPIES = 10_000
"""A ValueWatch keeps them alive."""


@contextmanager
def pause_collection() -> Iterator[None]:
    """Watching a large package allocates enough containers for several full collections, which free none."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


class _Group(NamedTuple):
    entries: list[tuple[Any, list[Any], list[Any], list[Any]]]
    """Each has a label, the arguments of _list_references, and its result."""
    holders: list[Any]
    dictionaries: list[Any]
    references: list[Any]


def _list_references(holders: list[Any], dictionaries: list[Any]) -> list[Any]:
    """The garbage collector leaves out the keys of a dictionary if they are strings."""
    references = gc.get_referents(*holders)
    references += chain.from_iterable(map(dict.keys, dictionaries))
    return references


def _is_identical(first: list[Any], second: list[Any]) -> bool:
    return len(first) == len(second) and all(map(is_, first, second))


class ChangeDetector:
    """Finds the objects whose members were added, removed or replaced, without a Python call for each."""

    def __init__(self) -> None:
        self._groups: list[_Group] = []
        self._pending: list[tuple[Any, list[Any], list[Any], list[Any]]] = []
        self._digests: list[list[Any]] = []

    def watch_object(self, owner: object, has_members: bool, label: object) -> None:
        if not has_members:
            self._digests.append([label, owner, compute_value_digest(owner)])
            return
        if issubclass(owner_type := type(owner), ModuleType | type):
            holders = [get_attribute_dictionary(owner)]
        elif get_slots(owner_type) is not None and owner_type is not FunctionType:
            holders = [owner, get_attribute_dictionary(owner)]
        elif issubclass(owner_type, IMMUTABLE_TYPES):
            return
        else:
            holders = [owner]
        dictionaries = [owner] if issubclass(owner_type, dict) else []
        self._pending.append((label, holders, dictionaries, _list_references(holders, dictionaries)))

    def take_changes(self) -> list[Any]:
        """Return the labels of the objects that have changed since the last call."""
        if self._pending:
            entries, self._pending = iter(self._pending), []
            while batch := list(islice(entries, _WATCH_GROUP_SIZE)):
                holders, dictionaries = ([item for entry in batch for item in entry[i]] for i in (1, 2))
                self._groups.append(_Group(batch, holders, dictionaries, [Marker.ABSENT]))
        labels = []
        for group in self._groups:
            references = _list_references(group.holders, group.dictionaries)
            if not _is_identical(references, group.references):
                group.references[:] = references
                for label, holders, dictionaries, old in group.entries:
                    if not _is_identical(new := _list_references(holders, dictionaries), old):
                        old[:] = new
                        labels.append(label)
        for entry in self._digests:
            if (digest := compute_value_digest(entry[1])) != entry[2]:
                entry[2] = digest
                labels.append(entry[0])
        return labels


class _Snapshot(NamedTuple):
    value: object
    identity: object
    """The result of _read_identity."""
    members: Members


class ValueWatch:
    """Like a ChangeDetector, but a member that only its owner holds may be replaced by an equal copy.

    pint, for example, replaces entries of its caches in each conversion.
    """

    def __init__(self, objects: Iterable[tuple[Any, Members | None]]) -> None:
        self._detector = ChangeDetector()
        self._snapshots: dict[int, _Snapshot] = {}
        self._reference_counts = Counter[int]()
        for value, members in objects:
            self._watch_object(value, members)
        self._max_count = len(self._snapshots) + MAX_ACCEPTED_COPIES

    def _watch_object(self, value: Any, members: Members | None) -> None:
        self._detector.watch_object(value, members is not None, value)
        if members is not None:
            self._snapshots[id(value)] = _Snapshot(value, _read_identity(value), members)
            self._reference_counts.update(map(id, members.values()))
            self._reference_counts.update(id(key[0]) for key in members if type(key) is tuple)
        for member in (members or {}).values():
            if type(member) in WEAK_DICTIONARY_TYPES:
                self._detector.watch_object(member.data, True, member.data)

    def has_changed(self) -> bool:
        """Once this has returned True, the watch must not be used again."""
        for owner in self._detector.take_changes():
            if id(owner) not in self._snapshots or len(self._snapshots) > self._max_count:
                return True
            (_, identity, old), new = self._snapshots[id(owner)], read_members(owner)
            if _read_identity(owner) != identity or new is None or not self._accept_members(old, new):
                return True
            copies = [new[key] for key in new if new[key] is not old[key]]
            if not (copies or is_code(owner)):  # Pickling creates __annotations__ and __slotnames__.
                return True  # The change is not one of the members.
            self._snapshots[id(owner)] = _Snapshot(owner, identity, new)
            self._reference_counts.update(map(id, copies))
        return False

    def _accept_members(self, old: Members, new: Members) -> bool:
        keys = [[key[0] if type(key) is tuple else key for key in members] for members in (old, new)]
        return (
            list(old) == list(new)
            and all(map(_is_same_value, *keys))
            and all(map(self._accept_copy, old.values(), new.values()))
        )

    def _accept_copy(self, old: Any, new: Any) -> bool:
        """The digests cover the state of a compiled base class."""
        if _is_same_value(old, new):
            return True
        is_unshared = self._reference_counts[id(old)] == 1 and not self._reference_counts[id(new)]
        if not is_unshared or is_code(old) or id(old) not in self._snapshots or id(new) in self._snapshots:
            return False
        digest, members = compute_value_digest(old), read_members(new)
        if type(new) is not type(old) or members is None or not digest or digest != compute_value_digest(new):
            return False
        self._snapshots[id(new)] = _Snapshot(new, _read_identity(new), members)  # This refuses a cycle.
        is_equal = self._accept_members(self._snapshots[id(old)].members, members)
        self._watch_object(new, members)
        return is_equal


def _read_identity(value: object) -> object:
    if type(value) is FunctionType:
        return value.__code__, value.__module__, value.__name__, value.__qualname__
    return id(type(value))


def _is_same_value(first: object, second: object) -> bool:
    if first is second or type(first) is not type(second) or type(first) not in SCALAR_TYPES:
        return first is second
    return identify_value(first) == identify_value(second)
