"""Detects the changes of other writers that the values read through an OverlayStore do not show."""

from collections.abc import Hashable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import zarr
from zarr.abc.store import Store

from reorder.errors import SourceChangedError
from reorder.files.chunk_files import make_conflict_error
from reorder.files.locations import join_key
from reorder.files.object_store.clients import make_client
from reorder.files.object_store.event_loop import MAX_CONCURRENT_REQUESTS, wait_for
from reorder.files.posix.snapshots import DirectorySnapshot
from reorder.files.zarr_keys import is_metadata_key
from reorder.files.zarr_overlay import OverlayStore
from reorder.files.zarr_source import ZarrSource
from reorder.protocol.grid import Region


class PartlyWrittenFiles:
    """The files of one array whose old values tasks merge with new ones."""

    def __init__(self, source: ZarrSource, regions: list[Region]) -> None:
        """Each of regions is that of one file."""
        self._source, self._snapshot, self._regions = source, source.snapshot, regions
        self._names = [name for region in regions for name in source.iterate_names(region)]
        self._states = self._read_states() if isinstance(self._snapshot, DirectorySnapshot) else None

    def _read_states(self) -> list[Hashable] | None:
        try:
            if isinstance(self._snapshot, DirectorySnapshot):
                # A file that is moved in with its directory keeps an earlier ctime, which a snapshot accepts.
                return self._snapshot.read_states(self._names)
            if self._snapshot.pins is None:
                self._snapshot.read_files((name, lambda file: None) for name in self._names)
            else:
                with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as pool:
                    list(pool.map(self._source.check_region, self._regions))
        except SourceChangedError as error:
            raise make_conflict_error(self._snapshot.path) from error
        return None

    def check_unchanged(self) -> None:
        if self._read_states() != self._states:
            raise make_conflict_error(self._snapshot.path)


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


def _read_sizes(store: Store, path: str) -> dict[str, int]:
    """Return the length of each named dimension. Anything but an array has none."""
    with suppress(FileNotFoundError, NotADirectoryError, ValueError):
        array = zarr.open_array(store, path=path, mode="r")
        names: Any = getattr(array.metadata, "dimension_names", None) or array.attrs.get(
            "_ARRAY_DIMENSIONS", ()
        )
        return {name: size for name, size in zip(names, array.shape, strict=False) if name}
    return {}
