"""Adds to a zarr Store what its interface lacks: the versions of objects, copies and conditional writes.

The libraries below the store handle credentials and retries.
"""

import errno
import os
import pickle
from collections.abc import Collection
from email.utils import parsedate_to_datetime
from functools import lru_cache
from typing import Any, NamedTuple

from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, Store, SuffixByteRequest
from zarr.core.buffer import default_buffer_prototype
from zarr.core.buffer.cpu import Buffer
from zarr.storage import FsspecStore, MemoryStore, ObjectStore, ZipStore

from reorder.files.locations import get_protocols, join_key, remove_credentials
from reorder.files.object_store.event_loop import MAX_CONCURRENT_COPIES, run_concurrently
from reorder.files.posix.fingerprints import get_file_state

_MAX_S3_DELETE_COUNT = 1000
_VERSION_FIELDS = ("ETag", "etag", "e_tag", "generation", "mtime", "last_modified")


class ObjectInfo(NamedTuple):
    size: int | None
    version: str
    """Changes with the contents. Empty if the store does not tell."""


def make_object_info(fields: Any) -> ObjectInfo:
    version = next((str(fields[name]).strip('"') for name in _VERSION_FIELDS if fields.get(name)), "")
    return ObjectInfo(fields.get("size", fields.get("Size")), version)


class StoreClient:
    """For any store. Only the presence of an object is known, and other processes may not write."""

    is_writable_by_tasks = False

    def __init__(self, store: Store) -> None:
        self.store = store

    def get_url(self, key: str = "") -> str:
        return join_key(f"{type(self.store).__name__.lower()}://{self._get_root()}", key)

    def _get_root(self) -> str:
        return remove_credentials(str(getattr(self.store, "path", "store")))

    @property
    def is_readable_by_tasks(self) -> bool:
        return self.store.read_only and not isinstance(self.store, MemoryStore)

    async def read_object(self, key: str, byte_range: ByteRequest | None = None) -> bytes | None:
        buffer = await self.store.get(key, default_buffer_prototype(), byte_range)
        return None if buffer is None else buffer.to_bytes()

    async def read_with_version(
        self, key: str, byte_range: ByteRequest | None
    ) -> tuple[bytes | None, str | None]:
        """Also return the version that was read, if the same response tells it."""
        return await self.read_object(key, byte_range), None

    async def write_object(self, key: str, data: bytes) -> None:
        await self.store.set(key, Buffer.from_bytes(data))

    async def delete_objects(self, keys: Collection[str]) -> None:
        await run_concurrently(self.store.delete, keys)

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        """Return the objects below prefix, by their names relative to it."""
        prefix += "/" if prefix else ""
        return {
            key.removeprefix(prefix): ObjectInfo(None, "") async for key in self.store.list_prefix(prefix)
        }

    async def read_version(self, key: str) -> str:
        """Raise FileNotFoundError if the store reports that the object is absent."""
        return ""

    async def read_modification_time(self, key: str) -> float | None:
        """Return None if the store does not tell, and raise FileNotFoundError like read_version."""
        return None

    async def copy_object(self, source_key: str, destination_key: str) -> None:
        raise NotImplementedError

    async def create_object(self, key: str, data: bytes) -> None:
        """Write an object, or raise FileExistsError."""
        raise NotImplementedError


class FsspecClient(StoreClient):
    store: FsspecStore

    def get_url(self, key: str = "") -> str:
        path = self.store.path.rstrip("/")
        return join_key(
            remove_credentials(path if "://" in path else f"{get_protocols(self.store)[0]}://{path}"), key
        )

    @property
    def is_readable_by_tasks(self) -> bool:
        options = getattr(self.store.fs, "sync_fs", self.store.fs).storage_options
        protocols = set(get_protocols(self.store))
        while options:
            protocols.add(options.get("target_protocol"))
            options = options.get("target_options")
        return "memory" not in protocols

    @property
    def is_writable_by_tasks(self) -> bool:  # type: ignore[override]
        # A synchronous file system in a wrapper, such as an archive or a cache, has state in its process.
        return not hasattr(self.store.fs, "sync_fs")

    def _get_path(self, key: str) -> str:
        return join_key(self.store.path.rstrip("/"), key)

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        if "http" in get_protocols(self.store):
            raise NotImplementedError("an HTTP server has no listing")
        self.store.fs.invalidate_cache()
        root = self._get_path(prefix)
        entries = await self.store.fs._find(root, detail=True)
        return {
            path.removeprefix(root + "/"): make_object_info(fields)
            for path, fields in entries.items()
            if path.startswith(root + "/") and not path.endswith("/")
        }

    async def read_version(self, key: str) -> str:
        self.store.fs.invalidate_cache()
        return make_object_info(await self.store.fs._info(self._get_path(key))).version

    async def read_modification_time(self, key: str) -> float | None:
        self.store.fs.invalidate_cache()
        fields = await self.store.fs._info(self._get_path(key))
        time = fields.get("LastModified") or fields.get("Last-Modified")
        return time and (parsedate_to_datetime(time) if isinstance(time, str) else time).timestamp()

    async def copy_object(self, source_key: str, destination_key: str) -> None:
        await self.store.fs._cp_file(self._get_path(source_key), self._get_path(destination_key))

    async def create_object(self, key: str, data: bytes) -> None:
        await self.store.fs._pipe_file(self._get_path(key), data, mode="create")


class S3Client(FsspecClient):
    """Makes one request per operation. s3fs precedes each read and copy with a HEAD request."""

    async def read_with_version(
        self, key: str, byte_range: ByteRequest | None
    ) -> tuple[bytes | None, str | None]:
        file_system = _widen_connection_pool(self.store.fs)
        bucket, path, _ = file_system.split_path(self._get_path(key))
        options = {**file_system.req_kw, **_get_range_option(byte_range)}
        try:
            response = await file_system._call_s3("get_object", Bucket=bucket, Key=path, **options)
        except FileNotFoundError:
            return None, None
        try:
            return await response["Body"].read(), make_object_info(response).version
        except Exception:
            # s3fs knows after which errors a broken transfer is to be retried.
            return await super().read_object(key, byte_range), None
        finally:
            response["Body"].close()

    async def read_object(self, key: str, byte_range: ByteRequest | None = None) -> bytes | None:
        return (await self.read_with_version(key, byte_range))[0]

    async def write_object(self, key: str, data: bytes) -> None:
        await _widen_connection_pool(self.store.fs)._pipe_file(self._get_path(key), data)

    async def delete_objects(self, keys: Collection[str]) -> None:
        bucket = self.store.fs.split_path(self.store.path)[0]
        objects = [{"Key": self.store.fs.split_path(self._get_path(key))[1]} for key in keys]

        async def delete_batch(start: int) -> None:
            batch = {"Objects": objects[start : start + _MAX_S3_DELETE_COUNT], "Quiet": True}
            response = await self.store.fs._call_s3("delete_objects", Bucket=bucket, Delete=batch)
            for error in response.get("Errors", ()):
                raise OSError(f"cannot delete s3://{bucket}/{error['Key']}: {error['Message']}")

        await run_concurrently(delete_batch, range(0, len(objects), _MAX_S3_DELETE_COUNT), limit=4)

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        bucket, root, _ = self.store.fs.split_path(self._get_path(prefix))
        file_system, root = _widen_connection_pool(self.store.fs), root and root + "/"
        objects, options = {}, {"Bucket": bucket, "Prefix": root, **file_system.req_kw}
        while True:
            page = await file_system._call_s3("list_objects_v2", **options)
            for item in page.get("Contents", ()):
                if not item["Key"].endswith("/"):
                    objects[item["Key"].removeprefix(root)] = make_object_info(item)
            if not page.get("IsTruncated"):
                return objects
            options["ContinuationToken"] = page["NextContinuationToken"]

    async def copy_object(self, source_key: str, destination_key: str) -> None:
        paths = self._get_path(source_key), self._get_path(destination_key)
        try:
            await _widen_connection_pool(self.store.fs)._copy_basic(*paths)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            # One request copies at most 5 GiB.
            await super().copy_object(source_key, destination_key)


@lru_cache(maxsize=8)
def _widen_connection_pool(file_system: Any) -> Any:
    """Return a file system with the same options. The default pool has 10 connections."""
    config = {"max_pool_connections": MAX_CONCURRENT_COPIES, **file_system.config_kwargs}
    options = {**file_system.storage_options, "config_kwargs": config, "use_listings_cache": False}
    return type(file_system)(*file_system.storage_args, **options)


def _get_range_option(byte_range: ByteRequest | None) -> dict[str, str]:
    match byte_range:
        case RangeByteRequest(start, end):
            return {"Range": f"bytes={start}-{end - 1}"}
        case OffsetByteRequest(offset):
            return {"Range": f"bytes={offset}-"}
        case SuffixByteRequest(length):
            return {"Range": f"bytes=-{length}"}
    return {}


class ObstoreClient(StoreClient):
    store: ObjectStore[Any]

    @property
    def is_readable_by_tasks(self) -> bool:
        return type(self.store.store).__name__ != "MemoryStore"

    @property
    def is_writable_by_tasks(self) -> bool:  # type: ignore[override]
        return self.is_readable_by_tasks

    def get_url(self, key: str = "") -> str:
        store = self.store.store
        config, scheme = getattr(store, "config", {}), type(store).__name__.lower().removesuffix("store")
        bucket = config.get("bucket") or config.get("container_name") or ""
        return join_key(f"{scheme}://{join_key(bucket, str(getattr(store, 'prefix', None) or ''))}", key)

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        entries = await self.store.store.list_async(prefix or None).collect_async()
        return {item["path"].removeprefix(prefix).lstrip("/"): make_object_info(item) for item in entries}

    async def read_version(self, key: str) -> str:
        return make_object_info(await self.store.store.head_async(key)).version

    async def copy_object(self, source_key: str, destination_key: str) -> None:
        await self.store.store.copy_async(source_key, destination_key)

    async def create_object(self, key: str, data: bytes) -> None:
        from obstore.exceptions import AlreadyExistsError

        try:
            await self.store.store.put_async(key, data, mode="create")
        except AlreadyExistsError as error:
            raise FileExistsError(key) from error


class ZipClient(StoreClient):
    """Every member has the version of the archive."""

    def __init__(self, store: ZipStore) -> None:
        self._path = os.path.realpath(store.path)
        # Nodes have another working directory.
        super().__init__(ZipStore(self._path) if store.read_only else store)

    def _get_root(self) -> str:
        return self._path

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        await self.store._ensure_open()
        return dict.fromkeys(
            await super().list_objects(prefix), ObjectInfo(None, await self.read_version(""))
        )

    async def read_version(self, key: str) -> str:
        return str(get_file_state(self._path)[1:])


class IcechunkClient(StoreClient):
    """Tasks use a fork of a writable session, which keeps its contents whatever the session writes later."""

    def get_url(self, key: str = "") -> str:
        return join_key(f"icechunk://{self.get_session().snapshot_id}", key)

    def get_session(self) -> Any:
        return self.store.session  # type: ignore[attr-defined]

    @property
    def is_readable_by_tasks(self) -> bool:
        return self.fork_session() is not None

    def fork_session(self) -> Any:
        """Return a session that other processes can use, or None if there is none."""
        session = self.get_session()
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
        return S3Client(store) if "s3" in get_protocols(store) else FsspecClient(store)
    return ObstoreClient(store) if isinstance(store, ObjectStore) else StoreClient(store)
