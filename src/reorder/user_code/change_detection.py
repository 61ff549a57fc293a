"""Finds which of many watched objects have changed."""

import gc
from itertools import chain, islice
from operator import is_
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from reorder.user_code.object_graph import IMMUTABLE_TYPES, Marker, get_attribute_dictionary, get_slots
from reorder.user_code.value_identity import compute_value_digest

_WATCH_GROUP_SIZE = 128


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
