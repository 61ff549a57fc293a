"""Icechunk raises for a chunk or a listing of a node that does not exist. Other stores return nothing."""

from collections.abc import AsyncIterator

from zarr.abc.store import ByteRequest, Store
from zarr.core.buffer import Buffer, BufferPrototype
from zarr.storage import WrapperStore

from reorder.files.locations import join_key
from reorder.files.object_store.clients import IcechunkClient, make_client
from reorder.files.zarr_keys import is_metadata_key


class _IcechunkView(WrapperStore[Store]):
    supports_consolidated_metadata = False

    async def _has_node(self, path: str) -> bool:
        return await self._store.exists(join_key(path.strip("/"), "zarr.json"))

    async def get(
        self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        if not is_metadata_key(key) and not await self._has_node(f"/{key}/".rpartition("/c/")[0]):
            return None
        return await self._store.get(key, prototype, byte_range)

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        if not prefix or await self._has_node(prefix):
            async for key in self._store.list_prefix(prefix):
                yield key


def allow_missing_nodes(store: Store) -> Store:
    """Return a view of store in which the nodes that a write is about to create are empty."""
    return _IcechunkView(store) if isinstance(make_client(store), IcechunkClient) else store
