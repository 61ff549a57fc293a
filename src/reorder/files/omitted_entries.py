"""Verifies the cached contents of files, which a reader's pickle omits and each executor loads again.

Stored array descriptions can name the public classes of this module.
"""

import sys
from collections.abc import Iterator, Mapping
from functools import reduce
from types import ModuleType
from typing import Any, NamedTuple

from reorder.user_code.cache_entries import read_cache_entries
from reorder.user_code.handles import compute_fingerprint, is_comparable, walk_members
from reorder.user_code.object_graph import CACHED_FUNCTION_TYPE, is_buffer


class OmittedArray(NamedTuple):
    cache_path: tuple[str, ...]
    """The name of a module, followed by the attribute names of its dictionary or cached function."""
    location: str
    """The key of the entry, and the keys of the array in its value."""
    fingerprint: bytes


def _iterate_arrays(key: object, value: object) -> Iterator[tuple[str, Any]]:
    pandas = sys.modules.get("pandas")
    for keys, item in walk_members(value):
        if pandas and isinstance(item, pandas.DataFrame | pandas.Series):
            for index, (_, column) in enumerate(pandas.DataFrame(item).items()):
                if column.dtype.kind in "biufcmM":
                    yield repr((key, *keys, index)), column.to_numpy()
        elif type(item) is bytes or (is_buffer(item) and is_comparable(item)):
            yield repr((key, *keys)), item


def describe_entry(cache_path: tuple[str, ...], key: object, value: object) -> list[OmittedArray]:
    """key is that of a dictionary, or the arguments and keywords of a call."""
    arrays = _iterate_arrays(key, value)
    return [OmittedArray(cache_path, location, compute_fingerprint(item)) for location, item in arrays]


def verify_entries(
    modules: Mapping[str, ModuleType], arrays: tuple[OmittedArray, ...], verified: set[OmittedArray]
) -> None:
    """Raise if a loaded array differs from the client's, and add each equal one to verified."""
    pending = {(item.cache_path, item.location): item for item in arrays if item not in verified}
    for path in {path for path, _ in pending}:
        cache: Any = reduce(lambda owner, name: getattr(owner, name, None), path[1:], modules.get(path[0]))
        entries = list(cache.items()) if isinstance(cache, dict) else []
        if type(cache) is CACHED_FUNCTION_TYPE:
            entries = [(entry[:2], entry[2]) for entry in read_cache_entries(cache)]
        for location, item in (pair for entry in entries for pair in _iterate_arrays(*entry)):
            if (expected := pending.get((path, location))) is None:
                continue
            if compute_fingerprint(item) != expected.fingerprint:
                raise RuntimeError(
                    f"{'.'.join(path)} has another value for {location} in the client than in a task, "
                    "and the cached contents of a file are not sent. Clear that cache before you open the "
                    "file, and apply the change to the opened array"
                )
            verified.add(expected)
