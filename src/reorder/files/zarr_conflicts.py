"""Detects the changes of other writers that the values read through an OverlayStore do not show."""

import warnings
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import product
from math import prod
from typing import Any

import zarr
from zarr.abc.store import Store
from zarr.api import asynchronous
from zarr.core.buffer import default_buffer_prototype
from zarr.core.group import GroupMetadata
from zarr.storage import StorePath

from reorder.errors import SourceChangedError
from reorder.files.chunk_files import check_versions, make_conflict_error
from reorder.files.locations import join_key
from reorder.files.object_store.clients import make_client
from reorder.files.object_store.event_loop import MAX_CONCURRENT_REQUESTS, run_concurrently, wait_for
from reorder.files.posix.recorded_files import RecordedFiles, read_file_versions
from reorder.files.posix.snapshots import DirectorySnapshot
from reorder.files.zarr_keys import is_metadata_key
from reorder.files.zarr_layout import count_cells
from reorder.files.zarr_metadata import get_layout
from reorder.files.zarr_overlay import OverlayStore
from reorder.files.zarr_source import ZarrSource
from reorder.protocol.grid import Region

MIN_ENUMERATED_KEY_COUNT = 16_384
ENUMERATED_KEYS_PER_OBJECT = 4
"""Their sum bounds a replacement's deletions, because a sparse store can have far more keys than objects."""


class PartlyWrittenFiles:
    """The files of one array whose old values tasks merge with new ones. They read those from source."""

    def __init__(self, source: ZarrSource, regions: list[Region]) -> None:
        """Each of regions is that of one file."""
        self.source, self._regions = source, regions
        self._names = [name for region in regions for name in source.iterate_names(region)]
        if isinstance(source.snapshot, DirectorySnapshot):
            # That snapshot takes each new neighbor of an absent file for a change of the file.
            snapshot = RecordedFiles(source.path, read_file_versions(source.path, self._names))
            self.source = replace(source, snapshot=snapshot)

    def check_unchanged(self) -> None:
        snapshot = self.source.snapshot
        try:
            if isinstance(snapshot, RecordedFiles):
                versions = read_file_versions(snapshot.path, self._names)
                check_versions(snapshot.versions, versions, partial(join_key, snapshot.path))
            elif snapshot.pins is None:
                snapshot.read_files((name, lambda file: None) for name in self._names)
            else:
                with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as pool:
                    list(pool.map(self.source.check_region, self._regions))
        except SourceChangedError as error:
            raise make_conflict_error(snapshot.path) from error


class StagedDimensions:
    """The lengths that a write gives to the dimensions of each group whose members it has listed."""

    def __init__(self, store: OverlayStore) -> None:
        self._listed_names = store.listed_names
        self._sizes: dict[str, dict[str, int]] = {}
        for path in {key.rpartition("/")[0] for key in store.changed_keys if is_metadata_key(key)} - {""}:
            if (group := path.rpartition("/")[0]) in store.listed_names and not store.is_replaced(group):
                self._sizes.setdefault(group, {}).update(_read_sizes(store, path))

    def find_conflicting_member(self, target: Store) -> str | None:
        """Return the path of an array that has been added to target, and has another length."""
        for group, sizes in self._sizes.items():
            names = set(wait_for(make_client(target).list_names(group))).difference(self._listed_names[group])
            for path in (join_key(group, name) for name in names if not is_metadata_key(name)):
                if any(sizes.get(name, size) != size for name, size in _read_sizes(target, path).items()):
                    return path
        return None


def list_replaced_keys(store: OverlayStore, target: Store, listed_keys: Collection[str]) -> set[str]:
    """Return the keys that the replaced nodes of target can have, by their metadata instead of a listing.

    The nodes are those in listed_keys, in consolidated metadata, and those that the write creates again.
    """
    metadata_keys = filter(is_metadata_key, {*listed_keys, *store.changed_keys})
    paths = set(filter(store.is_replaced, (key.rpartition("/")[0] for key in metadata_keys)))
    documents: dict[str, Any] = {}

    async def read_metadata(path: str) -> None:
        # A node that cannot be decoded may still be replaced.
        with suppress(FileNotFoundError, AttributeError, KeyError, TypeError, ValueError):
            documents[path] = metadata = (await asynchronous.open(store=target, path=path, mode="r")).metadata
            if consolidated := getattr(metadata, "consolidated_metadata", None):
                for name, member in consolidated.flattened_metadata.items():
                    documents.setdefault(join_key(path, name), member)

    keys: set[str] = set()
    layouts = {}
    with warnings.catch_warnings(action="ignore"):
        wait_for(run_concurrently(read_metadata, paths))
        for path, metadata in documents.items():
            keys.update(join_key(path, name) for name in metadata.to_buffer_dict(default_buffer_prototype()))
            if not isinstance(metadata, GroupMetadata) and all(metadata.shape):
                layouts[path] = get_layout(zarr.Array(zarr.AsyncArray(metadata, StorePath(target, path))))
    counts = {path: count_cells(layout.shape, layout.file_shape) for path, layout in layouts.items()}
    max_key_count = MIN_ENUMERATED_KEY_COUNT + ENUMERATED_KEYS_PER_OBJECT * len(listed_keys)
    for path in sorted(counts, key=lambda path: prod(counts[path])):
        if len(keys) + prod(counts[path]) <= max_key_count:
            positions = product(*map(range, counts[path]))
            keys.update(join_key(path, layouts[path].key_format.format(*position)) for position in positions)
    return keys


def _read_sizes(store: Store, path: str) -> dict[str, int]:
    """Return the length of each named dimension. Anything but an array has none."""
    with suppress(FileNotFoundError, NotADirectoryError, ValueError):
        array = zarr.open_array(store, path=path, mode="r")
        names: Any = getattr(array.metadata, "dimension_names", None) or array.attrs.get(
            "_ARRAY_DIMENSIONS", ()
        )
        return {name: size for name, size in zip(names, array.shape, strict=False) if name}
    return {}
