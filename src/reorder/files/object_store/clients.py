"""Chooses the client of a store, and defines those of the stores that do not use fsspec."""

import os
import pickle
import posixpath
import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from email.utils import formatdate
from typing import Any

from zarr.abc.store import ByteRequest, Store
from zarr.storage import FsspecStore, ObjectStore, WrapperStore, ZipStore

from reorder.files.cached_stores import ValidatedCacheStore
from reorder.files.http_requests import SAMPLE_BYTES, FileSample, is_http_file_system, make_sample
from reorder.files.locations import get_protocols, join_key, resolve_location
from reorder.files.object_store.fsspec_clients import (
    ArchiveMemberClient,
    FsspecClient,
    GcsClient,
    S3Client,
    ZipMemberClient,
)
from reorder.files.object_store.http_clients import CachedHttpClient, HttpClient
from reorder.files.object_store.references import ReferenceClient
from reorder.files.object_store.store_client import ObjectInfo, StoreClient, make_object_info
from reorder.files.object_store.tar_members import serialize_tar_reads
from reorder.files.posix.fingerprints import get_file_state

_FSSPEC_CLIENTS: dict[str, type[FsspecClient]] = {
    "gs": GcsClient,
    "reference": ReferenceClient,
    "s3": S3Client,
    "tar": ArchiveMemberClient,
    "zip": ZipMemberClient,
}

_FSSPEC_SCHEMES = {"azure": "abfs", "gcs": "gs"}
"""A write finds the readers of its target by URL, so obstore must give the same one as fsspec."""
_RELATIVE_REPOSITORY_PATTERN = re.compile(
    rb"file_system_object_store_provider\xa4path([\xa1-\xbf]|\xd9.)[^/]"
)
"""Matches the MessagePack of an Icechunk session, which has no public way to ask for its storage."""
_shared_forks: ContextVar[dict[int, Any]] = ContextVar("reorder_shared_forks")
"""By the id of an Icechunk store."""


@contextmanager
def share_forks() -> Iterator[None]:
    """Fork each session once for all the arrays that the block opens, because each fork writes a snapshot."""
    token = _shared_forks.set({})
    try:
        yield
    finally:
        _shared_forks.reset(token)


@contextmanager
def _translate_obstore_errors() -> Iterator[None]:
    from obstore import exceptions

    try:
        yield
    except exceptions.AlreadyExistsError as error:
        raise FileExistsError(str(error)) from error
    except exceptions.BaseError as error:
        # A refused listing raises the generic error.
        is_refused = isinstance(error, exceptions.PermissionDeniedError) or "403 Forbidden" in str(error)
        raise (PermissionError if is_refused else OSError)(str(error)) from error


class ObstoreClient(StoreClient):
    store: ObjectStore[Any]

    @property
    def is_readable_by_tasks(self) -> bool:
        return type(self.store.store).__name__ != "MemoryStore"

    @property
    def is_writable_by_tasks(self) -> bool:  # type: ignore[override]
        return type(self.store.store).__name__ not in ("MemoryStore", "HTTPStore")

    @property
    def has_server_copies(self) -> bool:  # type: ignore[override]
        return type(self.store.store).__name__ != "AzureStore"

    async def read_object(self, key: str, byte_range: ByteRequest | None = None) -> bytes | None:
        with _translate_obstore_errors():
            return await super().read_object(key, byte_range)

    def get_url(self, key: str = "") -> str:
        store = self.store.store
        config, scheme = getattr(store, "config", {}), type(store).__name__.lower().removesuffix("store")
        scheme = _FSSPEC_SCHEMES.get(scheme, scheme)
        bucket = config.get("bucket") or config.get("container_name") or ""
        return join_key(f"{scheme}://{join_key(bucket, str(getattr(store, 'prefix', None) or ''))}", key)

    def move_root(self, relative_path: str) -> StoreClient | None:
        store = self.store.store
        if (path := posixpath.normpath(join_key(str(store.prefix or ""), relative_path))) == "..":
            return None
        arguments, options = store.__getnewargs_ex__()
        store = type(store)(*arguments, **{**options, "prefix": None if path == "." else path})
        return type(self)(ObjectStore(store, read_only=self.store.read_only))

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        if type(self.store.store).__name__ == "HTTPStore":
            raise NotImplementedError("an HTTP server has no listing")
        with _translate_obstore_errors():
            entries = await self.store.store.list_async(prefix or None).collect_async()
        return {item["path"].removeprefix(prefix).lstrip("/"): make_object_info(item) for item in entries}

    async def read_version(self, key: str) -> str:
        with _translate_obstore_errors():
            return make_object_info(await self.store.store.head_async(key)).version

    async def copy_object(self, source_key: str, destination_key: str) -> None:
        if not self.has_server_copies:
            await super().copy_object(source_key, destination_key)
        else:
            await self.store.store.copy_async(source_key, destination_key)

    async def create_object(self, key: str, data: bytes) -> None:
        with _translate_obstore_errors():
            await self.store.store.put_async(key, data, mode="create")


class ObstoreHttpClient(ObstoreClient):
    """obstore omits Date, so the client's clock dates the opening."""

    has_samples = True

    async def read_sample(self, key: str) -> FileSample | None:
        with _translate_obstore_errors(), suppress(FileNotFoundError):
            response = await self.store.store.get_async(key)
            fields = response.meta
            headers = {"ETag": fields["e_tag"] or "", "Content-Length": str(fields["size"])}
            if modification_time := fields["last_modified"].timestamp():
                headers["Last-Modified"] = formatdate(modification_time)
            return make_sample(headers, bytes(await anext(response.stream(SAMPLE_BYTES), b"")))
        return None


class ZipClient(StoreClient):
    """Every member has the version of the archive."""

    def __init__(self, store: ZipStore) -> None:
        self._path = os.path.realpath(store.path)
        # Nodes have another working directory.
        super().__init__(ZipStore(self._path) if store.read_only else store)

    def _get_root(self) -> str:
        return self._path

    def identify_files(self) -> None:
        return None

    def find_local_file(self, key: str) -> str:
        return self._path

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        await self.store._ensure_open()
        return dict.fromkeys(
            await super().list_objects(prefix), ObjectInfo(None, await self.read_version(""))
        )

    async def read_version(self, key: str) -> str:
        return str(get_file_state(self._path)[1:])


class WrapperClient(StoreClient):
    """The objects are named as in the wrapped store, because a reader or a writer may use that directly."""

    store: WrapperStore[Any]

    def get_url(self, key: str = "") -> str:
        location = resolve_location(self.store._store)[0]
        if isinstance(location, str):
            return os.path.realpath(os.path.join(location, key))
        return make_client(location).get_url(key)


class IcechunkClient(StoreClient):
    """Tasks use a fork of a writable session, which keeps its contents whatever the session writes later."""

    def get_url(self, key: str = "") -> str:
        return join_key(f"icechunk://{self.get_session().snapshot_id}", key)

    def get_session(self) -> Any:
        return self.store.session  # type: ignore[attr-defined]

    @property
    def is_readable_by_tasks(self) -> bool:
        if (fork := self.fork_session()) is None:
            return False
        # Icechunk pickles a path as it was given, and does not tell against which directory it resolved it.
        path = self._find_relative_path()
        return path is None or os.path.exists(f"{path}/snapshots/{fork.snapshot_id}")

    def has_relative_path(self) -> bool:
        return self._find_relative_path() is not None

    def _find_relative_path(self) -> str | None:
        if match := _RELATIVE_REPOSITORY_PATTERN.search(data := pickle.dumps(self.fork_session().store)):
            length = match[1][1] if len(match[1]) == 2 else match[1][0] & 0x1F
            return data[match.end(1) : match.end(1) + length].decode()
        return None

    def list_virtual_files(self) -> set[str]:
        """Return the URLs of the files that hold virtual chunks. A snapshot does not fix their contents."""
        session = self.get_session()
        return set(session.all_virtual_chunk_locations() if session.config.virtual_chunk_containers else ())

    def fork_session(self) -> Any:
        """Return a session that other processes can use, or None if there is none."""
        session, forks = self.get_session(), _shared_forks.get({})
        if id(self.store) not in forks:
            forks[id(self.store)] = self._create_fork(session)
        return forks[id(self.store)]

    def _create_fork(self, session: Any) -> Any:
        try:
            fork = session if session.read_only else session.fork()
        except ValueError:
            # Icechunk 1 forks no session that has uncommitted changes.
            return None
        # Icechunk has no public way to ask whether a repository exists only in this process.
        return None if b"in_memory_object_store_provider" in pickle.dumps(fork.store) else fork


def make_client(store: Store) -> StoreClient:
    if type(store).__module__.startswith("icechunk."):
        return IcechunkClient(store)
    if isinstance(store, ZipStore):
        return ZipClient(store)
    if isinstance(store, FsspecStore):
        serialize_tar_reads()
        if type(store) is FsspecStore and is_http_file_system(store.fs):
            return HttpClient(store)
        if isinstance(store, ValidatedCacheStore) and is_http_file_system(store.origin.fs):
            return CachedHttpClient(store)
        types = (_FSSPEC_CLIENTS[name] for name in get_protocols(store) if name in _FSSPEC_CLIENTS)
        return next(types, FsspecClient)(store)
    if isinstance(store, WrapperStore):
        return WrapperClient(store)
    if isinstance(store, ObjectStore) and type(store.store).__name__ == "HTTPStore":
        return ObstoreHttpClient(store)
    return ObstoreClient(store) if isinstance(store, ObjectStore) else StoreClient(store)
