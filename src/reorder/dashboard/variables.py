"""Finds the names of arrays from another thread than the program's.

A reference that outlasted a thread switch would delay the drop of an array, and could run the finalizer of a
user's object on this thread. Each search is therefore one pipeline of built-in iterators, which a single call
consumes without releasing the GIL. It selects objects by the identity of their type, so it runs no user code.
Only namespaces are searched: before Python 3.13, reading the locals of a function keeps their values alive.
"""

import gc
import sys
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain, compress, islice, tee
from operator import attrgetter, call
from typing import Any

import xarray as xr

from reorder.array.core.array import Array
from reorder.confinement.interpreter import get_ipython_shell
from reorder.driver.frontend.inventory import OUTPUT_ALIAS

MAX_NAMES = 500
MAX_ITEMS = 1000
"""Per name and level of nesting."""
MAX_DEPTH = 5
"""A list, a Dataset, its dict of variables and a Variable are four levels."""

_ARRAY_IDS = {id(Array)}
_SEQUENCE_IDS = {id(list), id(tuple)}
_DICT_IDS = {id(dict)}
_XARRAY_IDS = set(map(id, (xr.DataArray, xr.Dataset, xr.DataTree, xr.Variable)))
_SEARCHED_IDS = _ARRAY_IDS | _SEQUENCE_IDS | _DICT_IDS | _XARRAY_IDS


def find_variable_names() -> dict[str, list[str]]:
    """Return, by register key, the global variables of the notebook or script that hold the array."""
    shell = get_ipython_shell()
    namespace = vars(sys.modules["__main__"]) if shell is None else shell.user_ns
    names: defaultdict[str, list[str]] = defaultdict(list)
    # An audit hook of gc.get_referents lets other threads change a dict during a pipeline.
    with suppress(RuntimeError):
        candidates = list(compress(namespace, _match_types(iter(namespace.values()), _SEARCHED_IDS)))
        candidates = [name for name in candidates if type(name) is str and not OUTPUT_ALIAS.fullmatch(name)]
        for name in candidates[-MAX_NAMES:]:
            with suppress(AttributeError):  # An Array that is being constructed.
                for key in _find_keys(namespace, name):
                    names[key].append(name)
    return names


def _find_keys(namespace: dict[str, Any], name: str) -> set[str]:
    """Before Python 3.12, an allocation can start a garbage collection, whose callbacks switch threads.

    The pipeline itself disables and restores the collector, because other threads also change that state.
    """
    was_enabled: list[bool] = []
    start = chain(map(was_enabled.append, map(call, [gc.isenabled])), map(call, [gc.disable]))
    end = map(call, compress([gc.enable], map(call, [was_enabled.pop])))
    try:
        return set(filter(None, chain(start, _iterate_keys(map(namespace.get, [name]), MAX_DEPTH), end)))
    finally:
        if any(was_enabled):  # The pipeline has raised.
            gc.enable()


def _match_types(values: Iterator[Any], type_ids: set[int]) -> Iterator[bool]:
    return map(type_ids.__contains__, map(id, map(type, values)))


def _select_values(values: Iterator[Any], type_ids: set[int]) -> Iterator[Any]:
    values, copies = tee(values)
    return compress(values, _match_types(copies, type_ids))


def _iterate_keys(values: Iterator[Any], depth: int) -> Iterator[str]:
    arrays, sequences, dicts, objects = tee(_select_values(values, _SEARCHED_IDS), 4)
    keys = map(attrgetter("register.key"), _select_values(arrays, _ARRAY_IDS))
    if not depth:
        return keys
    containers = chain(
        _select_values(sequences, _SEQUENCE_IDS),
        map(dict.values, _select_values(dicts, _DICT_IDS)),
        map(gc.get_referents, _select_values(objects, _XARRAY_IDS)),
    )
    return chain(keys, _iterate_keys(islice(chain.from_iterable(containers), MAX_ITEMS), depth - 1))
