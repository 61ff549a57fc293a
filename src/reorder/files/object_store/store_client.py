"""Adds to a zarr Store what its interface lacks: the versions of objects, copies and conditional writes.

The libraries below the store handle credentials and retries.
"""

from collections.abc import Collection
from typing import Any, NamedTuple

from zarr.abc.store import ByteRequest, Store
from zarr.core.buffer import default_buffer_prototype
from zarr.core.buffer.cpu import Buffer
from zarr.storage import MemoryStore

from reorder.files.locations import join_key
from reorder.files.object_store.event_loop import run_concurrently
from reorder.files.zarr_keys import is_foreign_entry
from reorder.primitives.public_pickles import remove_credentials

_VERSION_FIELDS = ("ETag", "etag", "e_tag", "generation", "mtime", "last_modified")


class ObjectInfo(NamedTuple):
    size: int | None
    version: str
    """Changes with the contents. Empty if the store does not tell."""


def make_object_info(fields: Any) -> ObjectInfo:
    version = next((str(fields[name]).strip('"') for name in _VERSION_FIELDS if fields.get(name)), "")
    return ObjectInfo(fields.get("size", fields.get("Size")), version)


async def has_root_entries(store: Store) -> bool:
    return any([not is_foreign_entry(name) async for name in store.list_dir("")])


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

    def invalidate_cache(self) -> None:
        """Make later calls of the store see the present objects."""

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
