"""Builds a built-in set that iterates in a given order, whatever the hashes of its elements.

A set iterates by slot, and an element takes the first free slot of its probe sequence. Temporary integers
occupy the slots that it must skip. Stored array descriptions can name the public functions of this module.
"""

from collections.abc import Iterator
from itertools import filterfalse, islice
from operator import is_
from typing import Any

_LINEAR_PROBES, _PERTURB_SHIFT = 9, 5
"""As in CPython's setobject.c."""
_FILLER_OFFSET = 0x1D3A5C7 << 32
"""A multiple of each table size. It keeps the temporary integers distinct from the elements."""


def _iterate_probes(hash_value: int, mask: int) -> Iterator[range]:
    perturbation = hash_value % (1 << 64)
    slot = perturbation & mask
    while True:
        yield range(slot, slot + 1 + (_LINEAR_PROBES if slot + _LINEAR_PROBES <= mask else 0))
        perturbation >>= _PERTURB_SHIFT
        slot = (slot * 5 + 1 + perturbation) & mask


def _find_filler_slots(hashes: list[int], table_size: int) -> set[int] | None:
    """Return a quarter to half of the slots, which gives a set table_size, or None if more are needed."""
    occupied, targets = set[int](), [-1]
    for index, hash_value in enumerate(hashes):
        stop = (index + 1) * table_size // len(hashes)
        for slots in _iterate_probes(hash_value, table_size - 1):
            if targets[-1] < (slot := next(filterfalse(occupied.__contains__, slots), -1)) < stop:
                occupied.add(slot)
                targets.append(slot)
                break
            occupied.update(slots)
            if len(occupied) >= table_size // 2:
                return None
    fillers = occupied.difference(targets)
    padding = filterfalse(occupied.__contains__, range(table_size))
    return fillers.union(islice(padding, max(table_size // 4 - len(fillers), 0)))


def _list_fillers(elements: tuple[Any, ...]) -> dict[int, None]:
    """Return them as the keys of a dictionary, for which a set resizes its table once."""
    hashes, table_size = list(map(hash, elements)), 1 << (16 * len(elements) ** 2).bit_length()
    while (slots := _find_filler_slots(hashes, table_size)) is None:
        table_size *= 2
    return dict.fromkeys(map(_FILLER_OFFSET.__add__, slots))


def create_frozenset(elements: tuple[Any, ...]) -> frozenset[Any]:
    """symmetric_difference builds a frozenset from its argument, and removes the fillers in place."""
    fillers = _list_fillers(elements)
    return frozenset(fillers.keys() - elements).symmetric_difference(fillers | dict.fromkeys(elements))


def fill_in_order(result: set[Any], elements: tuple[Any, ...]) -> None:
    """result is empty. Time and memory are quadratic in len(elements)."""
    result.update(elements)
    if all(map(is_, result, elements)):
        return
    fillers = _list_fillers(elements)
    result.clear()
    result.update(fillers)
    result.update(elements)
    for filler in fillers:  # difference_update would rebuild the table.
        result.remove(filler)
    result.update(elements)  # An element may have been equal to a filler.
