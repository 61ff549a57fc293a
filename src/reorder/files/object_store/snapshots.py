"""Reads the objects of an array concurrently, and compares their versions with a listing taken at opening."""

import os
import time
from collections.abc import Collection, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from contextvars import copy_context
from dataclasses import dataclass, replace
from itertools import chain, islice
from typing import Self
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
    run_concurrently,
    wait_for,
)
from reorder.files.object_store.publication import read_versions
from reorder.files.object_store.store_client import (
    DigestClient,
    ObjectInfo,
    ServiceUnavailableError,
    StoreClient,
)
from reorder.files.posix.fingerprints import FileFingerprint, combine_clock_waits, take_fingerprint
from reorder.files.zarr_layout import ZarrLayout
from reorder.primitives.public_pickles import remove_credentials
from reorder.primitives.source_io import read_counter

MAX_BYTES_IN_FLIGHT = 128 << 20
MAX_FULLY_PROBED_CHUNKS = 1024
"""Without a listing, opening takes one request per chunk to learn which exist."""
MAX_PROBED_CHUNKS = 64
"""Of an array with more than MAX_FULLY_PROBED_CHUNKS."""
MAX_DIGESTED_BYTES = 16 << 20
"""Without versions or times, opening reads an array up to this size, and keeps the digests of its chunks."""
_UNAVAILABLE_VERSION = "unavailable"
_MAX_CONCURRENT_PROBES = 4
"""A small HTTP server queues five connections, and each further one waits a second for its retry."""


class StoredObject:
    """See chunk_files.ChunkFile."""

    def __init__(self, client: StoreClient, key: str) -> None:
        self._client = client
        self._key = key
        self._whole_object: bytes | None = None
        self.version_hashes: list[int | None] = []
        """For each request, that of the version that it read, if the response told it."""

    def read_all(self, byte_range: ByteRequest | None = None) -> bytes:
        self.version_hashes.append(None)
        try:
            data, version = wait_for(self._client.read_with_version(self._key, byte_range))
        except Exception as error:
            if not isinstance(error, OSError):
                # The errors of HTTP libraries hold their requests, with the credentials.
                error = OSError(remove_credentials(f"cannot read {self._client.get_url(self._key)}: {error}"))
            raise RequestError(error) from None
        if data is None:
            raise AbsentObjectError
        self.version_hashes[-1] = None if version is None else _hash_text(version)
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


def _hash_text(text: str) -> int:
    return xxhash.xxh3_64_intdigest(text.encode())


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
    opening_time: float
    """An object has changed if it was modified after this. It is 0 if versions are those of the opening."""
    is_verified: bool = True
    """Whether every change is detected, without reliance on a clock."""
    identity: ReaderIdentity | None = None
    """Of a store that may read local files under other names than its keys."""
    fingerprints: Mapping[str, FileFingerprint] | None = None
    """By the results of client.find_local_file."""
    metadata_version: str | None = None
    """Without versions, this detects an array that was written before the opening and moved in after it."""
    present_names: frozenset[str] = frozenset()
    """Without versions, the chunks that are known to have existed at the opening."""
    probed_versions: NDArray[np.uint64] | None = None
    """Like versions, for present_names."""
    metadata_time: float | None = None
    """The metadata of another array can have an equal ETag."""
    is_fully_probed: bool = False
    """Whether the chunks outside present_names were absent at the opening."""

    @property
    def paths(self) -> tuple[str, ...]:
        paths = [fingerprint.path for fingerprint in (self.fingerprints or {}).values()]
        return (*paths, *(self.identity.paths if self.identity else ()))

    @property
    def detects_changes(self) -> bool:
        return self.is_verified and self.identity is None

    def read_files(self, reads: Iterable[FileRead]) -> None:
        read_counter.has_unverified_read |= not self.is_verified
        with (
            self.identity.check_read() if self.identity else nullcontext(),
            ThreadPoolExecutor(self.concurrency) as pool,
        ):
            # The context collects the files that the store opens.
            context = copy_context()
            for _ in pool.map(lambda read: context.copy().run(self._read_file, read), reads):
                pass
        if self.metadata_version is not None:
            self._check_metadata_version()

    def _check_metadata_version(self) -> None:
        """An append changes the version too, but gives the metadata a later time."""
        key = join_key(self.prefix, self.metadata_name)
        try:
            has_same_version = wait_for(self.client.read_version(key)) == self.metadata_version
            if has_same_version and self.metadata_time is None:
                return
            modification_time = wait_for(self.client.read_modification_time(key)) or 0
            if has_same_version and modification_time == self.metadata_time:
                return
            if modification_time <= self.opening_time:
                raise self._make_change_error(self.metadata_name, "replaced")
        except FileNotFoundError:
            raise self._make_change_error(self.metadata_name, "removed") from None

    def _read_file(self, file_read: FileRead) -> None:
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
            if name in self.present_names:
                self._check_modification_time(name)
            if expected_version is not None or name in self.present_names:
                raise self._make_change_error(name, "removed") from None
            read(None)
            is_unlisted |= self.is_fully_probed
        except RequestError as carrier:
            # A range that is past the end of a replaced object is refused too.
            with suppress(Exception):
                if self._has_other_version(name, file.version_hashes, expected_version):
                    carrier.args = (self._make_change_error(name, "modified"),)
            raise carrier.args[0] from carrier.args[0].__cause__
        except CorruptSourceError:
            self._check_unchanged(name, file.version_hashes, expected_version)
            raise
        if not is_unlisted:
            self._check_unchanged(name, file.version_hashes, expected_version)

    def _find_version(self, name: str) -> int | None:
        if (versions := self.probed_versions if self.versions is None else self.versions) is None:
            return None
        name_hash = np.uint64(_hash_text(name))
        index = versions[0].searchsorted(name_hash)
        is_listed = index < versions.shape[1] and versions[0, index] == name_hash
        return int(versions[1, index]) if is_listed else None

    def _check_unchanged(
        self, name: str, read_versions: list[int | None], expected_version: int | None
    ) -> None:
        if expected_version is None or self.opening_time:
            self._check_modification_time(name)
        if expected_version is not None and self._has_other_version(name, read_versions, expected_version):
            raise self._make_change_error(name, "modified")
        if (
            self.fingerprints
            and (path := self.client.find_local_file(join_key(self.prefix, name)) or "") in self.fingerprints
        ):
            self.fingerprints[path].check()

    def _has_other_version(
        self, name: str, read_versions: list[int | None], expected_version: int | None
    ) -> bool:
        versions = set(read_versions)
        if not versions or None in versions:
            try:
                versions.add(_hash_text(wait_for(self.client.read_version(join_key(self.prefix, name)))))
            except FileNotFoundError:
                raise self._make_change_error(name, "removed") from None
        return expected_version is not None and bool(versions - {None, expected_version})

    def _check_modification_time(self, name: str) -> None:
        """An object that is absent may be so because the whole array was removed or replaced."""
        for checked_name in (name, self.metadata_name):
            with suppress(FileNotFoundError):
                modification_time = wait_for(
                    self.client.read_modification_time(join_key(self.prefix, checked_name))
                )
                if (modification_time or 0) > self.opening_time:
                    raise self._make_change_error(checked_name, "modified")
                return
        raise self._make_change_error(self.metadata_name, "removed")

    def _make_change_error(self, name: str, change: str) -> OSError:
        version = self._find_version(name)
        if version == _hash_text(_UNAVAILABLE_VERSION) or (version is None and name in self.present_names):
            return OSError(f"the version of {self.path}/{name} was unavailable at opening; open it again")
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


def wait_for_next_second() -> None:
    """Modification times are in whole seconds, and the clock of files lags by a tick."""
    time.sleep(1.05)


def _read_opening_time(client: StoreClient, metadata_key: str) -> float:
    """Return a time of the server's clock that is earlier than that of any later change."""
    server_time = wait_for(client.read_server_time(metadata_key))
    if server_time is None:
        # With this lower bound, a chunk that is younger than the metadata counts as changed.
        with suppress(FileNotFoundError):
            server_time = wait_for(client.read_modification_time(metadata_key))
    if server_time is not None:
        wait_for_next_second()
    return server_time or 0.0


def _probe_objects(client: StoreClient, prefix: str, names: Iterable[str]) -> dict[str, ObjectInfo]:
    names_by_key = {join_key(prefix, name): name for name in names}
    limit = _MAX_CONCURRENT_PROBES if client.get_url().startswith("http://") else MAX_CONCURRENT_REQUESTS
    objects = {}

    async def probe_object(key: str) -> None:
        try:
            with suppress(FileNotFoundError):
                objects[names_by_key[key]] = ObjectInfo(None, await client.read_version(key))
        except ServiceUnavailableError:
            # It counts as present. Its error belongs to the launch that reads it.
            objects[names_by_key[key]] = ObjectInfo(None, _UNAVAILABLE_VERSION)

    wait_for(run_concurrently(probe_object, names_by_key, limit))
    return objects


def _make_version_table(objects: Mapping[str, ObjectInfo]) -> NDArray[np.uint64]:
    rows = ((_hash_text(name), _hash_text(info.version)) for name, info in objects.items())
    table = np.fromiter(rows, (np.uint64, 2), len(objects))
    return table[table[:, 0].argsort()].T.copy()


def _add_digests(
    snapshot: ObjectSnapshot, chunk_names: Collection[str], file_bytes: int, layout: ZarrLayout | None
) -> ObjectSnapshot:
    """Return snapshot with the digests of its chunks as their versions, if the array is small enough."""
    if (
        layout
        and len(chunk_names) <= MAX_FULLY_PROBED_CHUNKS
        and len(chunk_names) * file_bytes <= MAX_DIGESTED_BYTES
    ):
        client = DigestClient(snapshot.client.store, layout)
        # The error of an unreadable chunk belongs to the launch that reads it.
        with suppress(Exception):
            objects = _probe_objects(client, snapshot.prefix, chunk_names)
            return replace(
                snapshot, client=client, versions=_make_version_table(objects), metadata_version=None
            )
    return snapshot


def take_object_snapshot(
    client: StoreClient,
    prefix: str,
    metadata_name: str,
    file_bytes: int,
    listing: PrefetchedListing | None = None,
    chunk_names: Iterable[str] = (),
    layout: ZarrLayout | None = None,
) -> ObjectSnapshot:
    """chunk_names are requested one by one from a store without a listing: all of them if it has no times."""
    opening_time, path = 0.0, client.get_url(prefix)
    concurrency = max(2, min(MAX_CONCURRENT_REQUESTS, MAX_BYTES_IN_FLIGHT // max(1, file_bytes)))
    first_names = list(islice(remaining_names := iter(chunk_names), MAX_FULLY_PROBED_CHUNKS + 1))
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
        snapshot = ObjectSnapshot(
            client, prefix, path, None, concurrency, metadata_name, opening_time, identity=identity
        )
        is_local = all(url.startswith("file://") for url in urls)
        return snapshot if is_local else _add_digests(snapshot, first_names, file_bytes, layout)
    objects: dict[str, ObjectInfo] = {}
    versions, probed_chunks, metadata_time, is_fully_probed = None, dict[str, ObjectInfo](), None, False
    with suppress(NotImplementedError, PermissionError):
        objects = (listing and listing.wait_for_objects()) or {}
        if metadata_name not in objects and client.store.supports_listing:
            objects = wait_for(client.list_objects(prefix))
    metadata_key, metadata_version = join_key(prefix, metadata_name), None
    # A listing without the metadata, which is known to exist, says nothing about the chunks.
    if metadata_name not in objects:
        metadata_version = wait_for(read_versions(client, [metadata_key])).get(metadata_key)
        if metadata_version and not (metadata_time := wait_for(client.read_modification_time(metadata_key))):
            all_names = chain([metadata_name], first_names, remaining_names)
            objects, metadata_version = _probe_objects(client, prefix, all_names), None
        elif metadata_version:
            is_complete = len(first_names) <= MAX_FULLY_PROBED_CHUNKS
            names = first_names if is_complete else first_names[:MAX_PROBED_CHUNKS]
            # Such a service refuses the request for an absent chunk at a read too.
            with suppress(PermissionError):
                chunks = _probe_objects(client, prefix, names)
                if is_complete and client.is_writable_by_tasks:
                    # On S3 the time of an object is that at which its multipart upload began.
                    objects, metadata_version = (
                        {**chunks, metadata_name: ObjectInfo(None, metadata_version)},
                        None,
                    )
                else:
                    probed_chunks, is_fully_probed = chunks, is_complete
    if metadata_name in objects:
        versions = _make_version_table(objects)
    else:
        opening_time = _read_opening_time(client, metadata_key)
    is_verified = versions is not None and all(info.version for info in objects.values())
    identity = client.identify_files()
    local_paths = filter(None, {client.find_local_file(join_key(prefix, name)) for name in objects})
    with combine_clock_waits():
        fingerprints = {
            item: take_fingerprint(os.path.realpath(item)) for item in local_paths if os.path.isfile(item)
        }
    if identity is not None and not all(map(os.path.isabs, fingerprints)):
        identity = identity._replace(directory=os.getcwd())
    versioned_chunks = {
        name: info for name, info in probed_chunks.items() if info.version != _UNAVAILABLE_VERSION
    }
    snapshot = ObjectSnapshot(
        client,
        prefix,
        path,
        versions,
        concurrency,
        metadata_name,
        opening_time,
        is_verified,
        identity,
        fingerprints,
        metadata_version,
        frozenset(probed_chunks),
        _make_version_table(versioned_chunks) if versioned_chunks else None,
        metadata_time,
        is_fully_probed,
    )
    return (
        _add_digests(snapshot, first_names, file_bytes, layout) if type(client) is StoreClient else snapshot
    )
