"""Reads the objects of an array concurrently, and compares their versions with the listing of its opening."""

import json
import os
from collections.abc import Callable, Collection, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from contextvars import copy_context
from dataclasses import dataclass
from functools import partial
from itertools import product, starmap
from math import prod
from typing import Any, NamedTuple, Self
from urllib.parse import unquote

import numpy as np
import xxhash
from numpy.typing import NDArray
from zarr.abc.store import ByteRequest, RangeByteRequest, SuffixByteRequest

from reorder.errors import CorruptSourceError, SourceChangedError
from reorder.files.backend_source import ReaderIdentity, identify_reader
from reorder.files.chunk_files import FileRead
from reorder.files.locations import join_key
from reorder.files.object_store.clients import IcechunkClient
from reorder.files.object_store.event_loop import (
    MAX_CONCURRENT_REQUESTS,
    BackgroundCall,
    wait_for,
    wait_for_all,
)
from reorder.files.object_store.http_versions import HttpVersions, record_http_versions
from reorder.files.object_store.key_ranges import split_chunk_grid
from reorder.files.object_store.store_client import ObjectInfo, StoreClient
from reorder.files.posix.fingerprints import FileFingerprint, combine_clock_waits, take_fingerprint
from reorder.files.zarr_layout import ZarrLayout, count_cells
from reorder.files.zarr_metadata import decodes_alike, reduce_metadata
from reorder.primitives.pins import Pins, make_token
from reorder.primitives.public_pickles import remove_credentials
from reorder.primitives.source_io import read_counter

MAX_BYTES_IN_FLIGHT = 128 << 20
MIN_GRID_OBJECT_COUNT = 1024
"""With so many objects, the versions of a dense array take 4 bytes per file instead of 16."""


class StoredObject:
    """See chunk_files.ChunkFile."""

    def __init__(self, client: StoreClient, key: str) -> None:
        self._client = client
        self._key = key
        self._whole_object: bytes | None = None
        self.versions: list[str | None] = []
        """For each request, the version that it read, if the response told it."""

    def read_all(self, byte_range: ByteRequest | None = None) -> bytes:
        self.versions.append(None)
        try:
            data, version = self._client.download_object(self._key, byte_range)
        except Exception as error:
            raise RequestError(_make_request_error(self._client, self._key, error)) from None
        if data is None:
            raise AbsentObjectError
        self.versions[-1] = version
        read_counter.add_bytes(len(data))
        return data

    def read_range(self, offset: int, length: int) -> bytes:
        if self._whole_object is None:
            # Some HTTP servers refuse every range, and Icechunk one that ends after the object.
            with suppress(RequestError):
                return self.read_all(
                    SuffixByteRequest(length) if offset < 0 else RangeByteRequest(offset, offset + length)
                )
            self._whole_object = self.read_all()
        return self._whole_object[offset : None if offset < 0 else offset + length]

    def read_into(self, buffer: memoryview) -> bool:
        return False


class AbsentObjectError(BaseException):
    """Passes through the decoder of a file, which reports any Exception as a corrupt file."""


class RequestError(BaseException):
    """Likewise carries the error of a request: only bytes that were received can be corrupt."""


def _make_request_error(client: StoreClient, key: str, error: Exception) -> OSError:
    """The errors of HTTP libraries hold their requests, with the credentials."""
    if isinstance(error, OSError):
        return error
    return OSError(remove_credentials(f"cannot read {client.get_url(key)}: {error}"))


def _hash_text(text: str) -> int:
    return xxhash.xxh3_64_intdigest(text.encode())


def _shorten_hash(text_hash: int) -> int:
    return text_hash >> 32 or 1


@dataclass(frozen=True)
class ObjectSnapshot:
    """See chunk_files.Snapshot."""

    client: StoreClient
    prefix: str
    path: str
    versions: NDArray[np.uint64] | None
    """The sorted hashes of the names, and those of their versions. None if the store cannot be listed."""
    concurrency: int
    metadata_name: str
    identity: ReaderIdentity | None = None
    """Of a store that may read local files under other names than its keys."""
    fingerprints: Mapping[str, FileFingerprint] | None = None
    """By the results of client.find_local_file."""
    pins: Pins | None = None
    """None if versions, or the snapshot of a repository, detect every change of a chunk."""
    metadata: str | None = None
    """The result of _read_metadata at the opening. Pins cannot detect new packing before the first read."""
    http_versions: HttpVersions | None = None
    remote_paths: tuple[str, ...] = ()
    """The results of client.find_remote_file."""
    layout: ZarrLayout | None = None
    grid_versions: NDArray[np.uint32] | None = None
    """By position in layout, _shorten_hash of the version, or 0 if unlisted. versions has the other names."""

    def __setstate__(self, state: dict[str, Any]) -> None:
        """Up to release 0.4, a store without versions had the time of its opening in place of pins."""
        if "pins" not in state and (state["versions"] is None or not state.get("is_verified", True)):
            token = make_token(f"{state['path']} {state['opening_time']}".encode())
            state = {**state, "pins": Pins(f"{state['path']}/", token)}
        vars(self).update({name: state[name] for name in state.keys() & self.__dataclass_fields__})

    @property
    def other_paths(self) -> tuple[str, ...]:
        paths = [*self.remote_paths, *(item.path for item in (self.fingerprints or {}).values())]
        if self.identity is None:
            return tuple(paths)
        # The directory of a store also holds its other arrays, so it counts only if path is not the array's.
        is_located = os.path.isfile(f"{self.path}/{self.metadata_name}")
        return (*paths, *self.identity.paths, *(() if is_located else self.identity.input_directories))

    @property
    def detects_changes(self) -> bool:
        return self.pins is None and self.identity is None

    def read_files(self, reads: Iterable[FileRead]) -> None:
        with (
            self.identity.check_read() if self.identity else nullcontext(),
            ThreadPoolExecutor(self.concurrency) as pool,
        ):
            # The context collects the files that the store opens.
            context = copy_context()
            try:
                versions = dict(pool.map(lambda read: context.copy().run(self._read_file, read), reads))
            except CorruptSourceError:
                self._check_metadata()  # The chunk may have the codecs of a newer array.
                raise
        if (metadata := self._check_metadata()) is not None and self.http_versions is not None:
            search = self.http_versions.find_changed_file(versions, metadata.version, metadata.get_shape())
            if change := wait_for(search):
                raise self._make_change_error(*change)

    def _check_metadata(self) -> "_Metadata | None":
        if self.metadata is None:
            return None
        metadata = _read_metadata(self.client, self.prefix, self.metadata_name)
        if metadata is None or not decodes_alike(metadata.text, self.metadata):
            raise self._make_change_error(self.metadata_name, "replaced" if metadata else "removed")
        return metadata

    def _read_file(self, file_read: FileRead) -> tuple[str, str | None]:
        """Return the name and the version of the file: None if it is absent, and "" if that is unknown."""
        name, read = file_read
        file, expected_version = (
            StoredObject(self.client, join_key(self.prefix, name)),
            self._find_version(name),
        )
        is_unlisted = self.versions is not None and expected_version is None
        try:
            if is_unlisted:
                # A listing can omit an object that exists.
                file.read_all()
                raise self._make_change_error(name, "created, or was missing from the listing,")
            read(file)
        except AbsentObjectError:
            if expected_version is not None:
                raise self._make_change_error(name, "removed") from None
            read(None)
            if not is_unlisted:
                self._check_unchanged(name, file.versions, expected_version)
            return name, None
        except RequestError as carrier:
            # A range that is past the end of a replaced object is refused too.
            with suppress(Exception):
                if self._has_other_version(name, file.versions, expected_version):
                    carrier.args = (self._make_change_error(name, "modified"),)
            raise carrier.args[0] from carrier.args[0].__cause__
        except CorruptSourceError:
            self._check_unchanged(name, file.versions, expected_version)
            raise
        self._check_unchanged(name, file.versions, expected_version)
        return name, (file.versions and file.versions[-1]) or ""

    def _find_version(self, name: str) -> int | None:
        if (versions := self.versions) is None:
            return None
        if (grid := self.grid_versions) is not None and self.layout is not None:
            with suppress(IndexError):  # A write that appends also reads beyond the grid.
                return int(grid[self.layout.find_position(name)]) or None
        name_hash = np.uint64(_hash_text(name))
        index = versions[0].searchsorted(name_hash)
        is_listed = index < versions.shape[1] and versions[0, index] == name_hash
        return int(versions[1, index]) if is_listed else None

    def _check_unchanged(
        self, name: str, read_versions: list[str | None], expected_version: int | None
    ) -> None:
        if self._has_other_version(name, read_versions, expected_version):
            raise self._make_change_error(name, "modified")
        if (
            self.fingerprints
            and (path := self.client.find_local_file(join_key(self.prefix, name)) or "") in self.fingerprints
        ):
            self.fingerprints[path].check()

    def _has_other_version(
        self, name: str, read_versions: list[str | None], expected_version: int | None
    ) -> bool:
        if expected_version is None:
            return False
        versions = set() if self.client.has_validator_versions else set(read_versions)
        if not versions or None in versions:
            try:
                versions.add(wait_for(self.client.read_version(join_key(self.prefix, name))))
            except FileNotFoundError:
                raise self._make_change_error(name, "removed") from None
        hashes = [_hash_text(version) for version in versions if version is not None]
        return any(expected_version not in (item, _shorten_hash(item)) for item in hashes)

    def _make_change_error(self, name: str, change: str) -> OSError:
        return SourceChangedError(f"{self.path}/{name} was {change} after it was opened; open it again")

    def allow_changes(self, names: Collection[str]) -> Self:
        return self


class PrefetchedListing:
    """The objects below prefix, which are requested before it is known to hold an array."""

    def __init__(self, client: StoreClient, prefix: str) -> None:
        self._call: BackgroundCall[dict[str, ObjectInfo]] | None = BackgroundCall(client.list_objects(prefix))

    def wait_for_objects(self) -> dict[str, ObjectInfo] | None:
        """Return None if the listing was discarded."""
        return None if self._call is None else self._call.wait_for_result()

    def discard_objects(self) -> None:
        if self._call is not None:
            self._call.cancel_call()
        self._call = None


class _Metadata(NamedTuple):
    text: str
    """The result of reduce_metadata."""
    version: str

    def get_shape(self) -> tuple[int, ...]:
        return tuple(json.loads(self.text)[0]["shape"])


def _read_metadata(client: StoreClient, prefix: str, metadata_name: str) -> _Metadata | None:
    """Return None if the array does not exist."""
    names = [metadata_name, ".zattrs"] if metadata_name == ".zarray" else [metadata_name]
    try:
        responses = wait_for_all(*[client.read_with_version(join_key(prefix, name), None) for name in names])
    except Exception as error:
        raise _make_request_error(client, join_key(prefix, metadata_name), error) from None
    documents, versions = zip(*responses, strict=True)
    return None if documents[0] is None else _Metadata(reduce_metadata(*documents), versions[0] or "")


def _invalidate_later_chunks(
    objects: dict[str, ObjectInfo],
    opening_time: int,
    layout: ZarrLayout,
    read_metadata: Callable[[], _Metadata | None],
) -> None:
    """Give the chunks that were written after opening_time a version that no read matches."""
    names = [name for name, info in objects.items() if int(info.modification_time or 0) > opening_time]
    if names := [name for name in names if layout.find_position(name) is not None]:
        shape = (
            metadata.get_shape()
            if (metadata := read_metadata()) and metadata.text != "null"
            else layout.shape
        )
        if not all(layout.is_extended(name, shape) for name in names):  # Otherwise they are an append.
            objects.update(dict.fromkeys(names, ObjectInfo(None, "later than the opening")))


def _make_version_table(objects: Mapping[str, ObjectInfo]) -> NDArray[np.uint64]:
    rows = ((_hash_text(name), _hash_text(info.version)) for name, info in objects.items())
    table = np.fromiter(rows, (np.uint64, 2), len(objects))
    return table[table[:, 0].argsort()].T.copy()


def _make_version_tables(
    objects: Mapping[str, ObjectInfo], layout: ZarrLayout
) -> tuple[NDArray[np.uint64], NDArray[np.uint32] | None]:
    """Return versions and grid_versions of an ObjectSnapshot."""
    counts = count_cells(layout.shape, layout.file_shape)
    if not counts or len(objects) < max(MIN_GRID_OBJECT_COUNT, prod(counts) // 4):
        return _make_version_table(objects), None
    other_objects = dict(objects)
    items = (
        other_objects.pop(name, None)
        for name in starmap(layout.key_format.format, product(*map(range, counts)))
    )
    hashes = (_shorten_hash(_hash_text(item.version)) if item else 0 for item in items)
    grid_versions = np.fromiter(hashes, np.uint32, prod(counts)).reshape(counts)
    return _make_version_table(other_objects), grid_versions


def take_object_snapshot(
    client: StoreClient,
    prefix: str,
    metadata_name: str,
    layout: ZarrLayout,
    listing: PrefetchedListing | None = None,
    opening_time: int | None = None,
    array_count: int = 1,
) -> ObjectSnapshot:
    """An array is pinned unless a listing has the version of each of its objects."""
    path = client.get_url(prefix)
    file_bytes = prod(layout.get_file_shape((0,) * len(layout.shape))) * layout.dtype.itemsize
    concurrency = max(2, min(MAX_CONCURRENT_REQUESTS, MAX_BYTES_IN_FLIGHT // max(1, file_bytes)))
    if isinstance(client, IcechunkClient):
        urls = client.list_virtual_files()
        has_relative_path = client.has_relative_path()
        identity = (
            identify_reader([unquote(url) for url in urls if url.startswith("file://")])
            if urls or has_relative_path
            else None
        )
        if identity is not None and has_relative_path:
            identity = identity._replace(directory=os.getcwd())
        # No write changes the chunks in the repository, so the path matches that of no target.
        client, path = StoreClient(client.fork_session().store), path.replace("://", "-snapshot://", 1)
        pins = None if all(url.startswith("file://") for url in urls) else Pins(f"{path}/")
        return ObjectSnapshot(client, prefix, path, None, concurrency, metadata_name, identity, pins=pins)
    objects: dict[str, ObjectInfo] = {}
    key_ranges = split_chunk_grid(
        layout.key_format, count_cells(layout.shape, layout.file_shape), array_count
    )
    if listing and key_ranges.boundaries and client.has_range_listings:
        listing.discard_objects()
    with suppress(NotImplementedError, PermissionError):
        objects = (listing and listing.wait_for_objects()) or {}
        if metadata_name not in objects and client.store.supports_listing:
            objects = wait_for(client.list_key_ranges(prefix, key_ranges))
    read_metadata = partial(_read_metadata, client, prefix, metadata_name)
    if opening_time is not None:
        _invalidate_later_chunks(objects, opening_time, layout, read_metadata)
    # A listing without the metadata, which is known to exist, says nothing about the chunks.
    versions, grid_versions = (
        _make_version_tables(objects, layout) if metadata_name in objects else (None, None)
    )
    pins, metadata, http_versions = None, None, None
    if (
        versions is None
        or not client.has_complete_versions
        or not all(item.version for item in objects.values())
    ):
        pins, metadata = Pins(f"{path}/"), read_metadata()
        if client.has_samples:
            http_versions = wait_for(
                record_http_versions(client, prefix, metadata_name, layout, opening_time, array_count)
            )
    identity = client.identify_files()
    local_paths = filter(None, {client.find_local_file(join_key(prefix, name)) for name in objects})
    with combine_clock_waits():
        fingerprints = {
            item: take_fingerprint(os.path.realpath(item)) for item in local_paths if os.path.isfile(item)
        }
    if identity is not None and not all(map(os.path.isabs, fingerprints)):
        identity = identity._replace(directory=os.getcwd())
    return ObjectSnapshot(
        client,
        prefix,
        path,
        versions,
        concurrency,
        metadata_name,
        identity,
        fingerprints,
        pins,
        metadata.text if metadata else None,
        http_versions,
        tuple(sorted(filter(None, {client.find_remote_file(join_key(prefix, name)) for name in objects}))),
        None if grid_versions is None else layout,
        grid_versions,
    )
