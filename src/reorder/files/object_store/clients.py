"""Adds to a zarr Store what its interface lacks: the versions of objects, copies and conditional writes.

The libraries below the store handle credentials and retries.
"""

import asyncio
import pickle
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, NamedTuple, TypeVar

from zarr.abc.store import ByteRequest, Store
from zarr.core.buffer import default_buffer_prototype
from zarr.core.buffer.cpu import Buffer
from zarr.core.sync import sync
from zarr.storage import FsspecStore, MemoryStore, ObjectStore

from reorder.files.locations import get_protocols, join_key, remove_credentials

MAX_CONCURRENT_REQUESTS = 32

_VERSION_FIELDS = ("ETag", "etag", "e_tag", "generation", "mtime", "last_modified")

Item = TypeVar("Item")


class ObjectInfo(NamedTuple):
    size: int | None
    version: str
    """Changes with the contents. Empty if the store does not tell."""


def _make_object_info(fields: Any) -> ObjectInfo:
    version = next((str(fields[name]).strip('"') for name in _VERSION_FIELDS if fields.get(name)), "")
    return ObjectInfo(fields.get("size"), version)


async def run_concurrently(
    function: Callable[[Item], Awaitable[Any]], items: Iterable[Item], limit: int = MAX_CONCURRENT_REQUESTS
) -> None:
    """Call function on each item. No call is still running when an error is raised."""
    iterator, errors = iter(items), []

    async def run_calls() -> None:
        for item in iterator:
            try:
                await function(item)
            except Exception as error:
                errors.append(error)
            if errors:
                return

    await asyncio.gather(*[run_calls() for _ in range(limit)])
    if errors:
        raise errors[0]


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

    async def write_object(self, key: str, data: bytes) -> None:
        await self.store.set(key, Buffer.from_bytes(data))

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        """Return the objects below prefix, by their names relative to it."""
        prefix += "/" if prefix else ""
        return {
            key.removeprefix(prefix): ObjectInfo(None, "") async for key in self.store.list_prefix(prefix)
        }

    async def read_version(self, key: str) -> str:
        """Raise FileNotFoundError if the store reports that the object is absent."""
        return ""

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
        return "memory" not in get_protocols(self.store)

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
            path.removeprefix(root + "/"): _make_object_info(fields)
            for path, fields in entries.items()
            if path.startswith(root + "/") and not path.endswith("/")
        }

    async def read_version(self, key: str) -> str:
        self.store.fs.invalidate_cache()
        return _make_object_info(await self.store.fs._info(self._get_path(key))).version

    async def copy_object(self, source_key: str, destination_key: str) -> None:
        await self.store.fs._cp_file(self._get_path(source_key), self._get_path(destination_key))

    async def create_object(self, key: str, data: bytes) -> None:
        await self.store.fs._pipe_file(self._get_path(key), data, mode="create")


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
        return {item["path"].removeprefix(prefix).lstrip("/"): _make_object_info(item) for item in entries}

    async def read_version(self, key: str) -> str:
        return _make_object_info(await self.store.store.head_async(key)).version

    async def copy_object(self, source_key: str, destination_key: str) -> None:
        await self.store.store.copy_async(source_key, destination_key)

    async def create_object(self, key: str, data: bytes) -> None:
        from obstore.exceptions import AlreadyExistsError

        try:
            await self.store.store.put_async(key, data, mode="create")
        except AlreadyExistsError as error:
            raise FileExistsError(key) from error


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
    if isinstance(store, FsspecStore):
        return FsspecClient(store)
    return ObstoreClient(store) if isinstance(store, ObjectStore) else StoreClient(store)


def wait_for(coroutine: Coroutine[Any, Any, Item]) -> Item:
    """Run coroutine on zarr-python's event loop, to which the connections of a store belong.

    After KeyboardInterrupt it is cancelled, so that it cannot overlap the caller's clean-up.
    """
    tasks: list[asyncio.Task[Any] | None] = []

    async def run_coroutine() -> Item:
        tasks.append(asyncio.current_task())
        return await coroutine

    async def cancel_task() -> None:
        for task in filter(None, tasks):
            task.cancel()
            await asyncio.wait([task])

    try:
        return sync(run_coroutine())
    except KeyboardInterrupt:
        sync(cancel_task())
        raise
