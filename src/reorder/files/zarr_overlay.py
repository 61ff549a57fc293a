"""A zarr Store that shows a target with staged changes on top, and never writes to the target."""

import copy
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from typing import Any, Self

import xxhash
from zarr.abc.store import ByteRequest, Store
from zarr.core.buffer import Buffer, BufferPrototype, default_buffer_prototype
from zarr.storage import MemoryStore, StorePath

from reorder.files.locations import join_key
from reorder.files.object_store.event_loop import run_all, run_concurrently
from reorder.files.object_store.icechunk_view import allow_missing_nodes
from reorder.files.zarr_keys import is_at_or_below, is_foreign_entry, is_metadata_key, list_prefixes

MAX_BUFFERED_BYTES = 16 << 20


def _get_digest(value: Buffer | None) -> bytes | None:
    return None if value is None else xxhash.xxh3_128_digest(value.to_bytes())


class _Buffers:
    def __init__(self) -> None:
        self.is_active = True
        self.target_values: dict[str, Buffer | None] = {}
        self.target_names: dict[str, Sequence[str]] = {}
        self.staged_values: dict[str, Buffer] = {}
        self._free_bytes = MAX_BUFFERED_BYTES

    def reserve_bytes(self, value: Buffer | None) -> bool:
        byte_count = 0 if value is None else len(value)
        if has_room := self.is_active and byte_count <= self._free_bytes:
            self._free_bytes -= byte_count
        return has_room


class OverlayStore(Store):
    """An empty staged value marks a removal, so that another process can stage one too.

    Until flush_values, only this process may use the store. It keeps small values in memory, because xarray
    makes several calls per variable, one after another, and each would be a round trip.
    """

    supports_writes = supports_deletes = supports_listing = True

    def __init__(
        self, target: Store, staged: StorePath, record_versions: Callable[[str], Awaitable[None]]
    ) -> None:
        """record_versions is called with each prefix that is about to be replaced."""
        super().__init__()
        self._record_versions: Callable[[str], Awaitable[None]] | None = record_versions
        self._target = allow_missing_nodes(target)
        self._staged = staged
        self.replaced_prefixes: set[str] = set()
        """Nothing of the target remains at or below these."""
        self.changed_keys: set[str] = set()
        self._read_digests: dict[tuple[str, ByteRequest | None], bytes | None] = {}
        self.listed_names: dict[str, Sequence[str]] = {}
        """The first listing of the target, by prefix."""
        self._buffers = _Buffers()

    def __getstate__(self) -> dict[str, Any]:
        """Dask's workers only write chunks."""
        return {**vars(self), "_record_versions": None}

    def __eq__(self, other: object) -> bool:
        return isinstance(other, OverlayStore) and other._staged == self._staged

    def __repr__(self) -> str:
        return "the target store"

    def with_read_only(self, read_only: bool = False) -> Self:
        store = copy.copy(self)
        store._record_versions = self._record_versions
        store._read_only, store._is_open = read_only, False
        return store

    @property
    def supports_consolidated_metadata(self) -> bool:
        return self._target.supports_consolidated_metadata

    def is_replaced(self, key: str) -> bool:
        return any(is_at_or_below(key, prefix) for prefix in self.replaced_prefixes)

    async def _read_target(self, key: str, byte_range: ByteRequest | None = None) -> Buffer | None:
        if self.is_replaced(key):
            return None
        if byte_range is None and key in self._buffers.target_values:
            return self._buffers.target_values[key]
        value = await self._target.get(key, default_buffer_prototype(), byte_range)
        if byte_range is None and self._buffers.reserve_bytes(value):
            self._buffers.target_values[key] = value
        return value

    async def prefetch_values(self, keys: Iterable[str]) -> Sequence[Buffer | None]:
        return await run_all(*map(self._read_target, keys))

    def preload_target(self, values: Mapping[str, bytes | None], names: Mapping[str, Sequence[str]]) -> None:
        """Record reads of the target that were already made: values by key, and names by prefix."""
        from_bytes = default_buffer_prototype().buffer.from_bytes
        for key, data in values.items():
            self._buffers.target_values[key] = None if data is None else from_bytes(data)
        self._buffers.target_names.update(names)

    async def _read_staged(self, key: str, byte_range: ByteRequest | None) -> Buffer | None:
        if key in self._buffers.staged_values:
            return await MemoryStore(self._buffers.staged_values).get(key, byte_range=byte_range)
        if self._buffers.is_active and key not in self.changed_keys:
            return None
        return await (self._staged / key).get(byte_range=byte_range)

    async def _remove_staged(self, key: str) -> None:
        is_stored = key in self.changed_keys or not self._buffers.is_active
        if self._buffers.staged_values.pop(key, None) is None and is_stored:
            await (self._staged / key).delete()
        self.changed_keys.discard(key)

    async def flush_values(self) -> None:
        """Write the buffered values to the staging area, and each later value at once."""
        values, self._buffers.is_active = self._buffers.staged_values, False
        await run_concurrently(lambda key: (self._staged / key).set(values[key]), values)
        values.clear()

    async def get(
        self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        if (value := await self._read_staged(key, byte_range)) is not None:
            return value if len(value) else None
        value = await self._read_target(key, byte_range)
        self._record_read(key, byte_range, _get_digest(value))
        return value

    def _record_read(self, key: str, byte_range: ByteRequest | None, digest: bytes | None) -> None:
        if not self.is_replaced(key):
            self._read_digests.setdefault((key, byte_range), digest)

    def get_node_paths(self) -> Sequence[str]:
        """Return the nodes whose metadata was read from the target or staged, and the groups above them."""
        keys = self.changed_keys.union(key for (key, _), digest in self._read_digests.items() if digest)
        return list_prefixes(key.rpartition("/")[0] for key in keys if is_metadata_key(key))

    async def find_changed_reads(self) -> list[str]:
        """Return the keys whose values in the target are no longer those that were read."""
        changed_keys = []

        async def compare_value(read: tuple[str, ByteRequest | None]) -> None:
            value = await self._target.get(read[0], default_buffer_prototype(), read[1])
            if _get_digest(value) != self._read_digests[read]:
                changed_keys.append(read[0])

        await run_concurrently(compare_value, self._read_digests)
        return changed_keys

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, ByteRequest | None]]
    ) -> list[Buffer | None]:
        return [await self.get(key, prototype, byte_range) for key, byte_range in key_ranges]

    async def exists(self, key: str) -> bool:
        return await self.get(key, default_buffer_prototype()) is not None

    async def set(self, key: str, value: Buffer) -> None:
        await self._stage_value(key, value)

    async def delete(self, key: str) -> None:
        await self._stage_value(key, None)

    async def _stage_value(self, key: str, value: Buffer | None) -> None:
        """A value that the target already has is not staged, so that its readers stay valid."""
        self._check_writable()
        if value is None or not self.is_replaced(key):
            old_digest = _get_digest(await self._read_target(key))
            is_unchanged = old_digest == _get_digest(value)
            # Only a chunk that is written whole is independent of the value that it replaces.
            if is_unchanged or is_metadata_key(key):
                self._record_read(key, None, old_digest)
            if is_unchanged:
                await self._remove_staged(key)
                return
        value = default_buffer_prototype().buffer.create_zero_length() if value is None else value
        if self._buffers.reserve_bytes(value):
            if key in self.changed_keys:
                await self._remove_staged(key)
            # An uncompressed chunk is a view of the caller's array.
            self._buffers.staged_values[key] = type(value).from_bytes(value.to_bytes())
        else:
            self._buffers.staged_values.pop(key, None)
            await (self._staged / key).set(value)
        self.changed_keys.add(key)

    async def delete_dir(self, prefix: str) -> None:
        self._check_writable()
        prefix = prefix.strip("/")
        for key in [key for key in self.changed_keys if is_at_or_below(key, prefix)]:
            await self._remove_staged(key)
        if not self.is_replaced(prefix):
            assert self._record_versions is not None
            await self._record_versions(prefix)
            self.replaced_prefixes -= {
                item for item in self.replaced_prefixes if is_at_or_below(item, prefix)
            }
            self.replaced_prefixes.add(prefix)

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        prefix = prefix.strip("/")
        keys = {key for key in self.changed_keys if is_at_or_below(key, prefix)}
        for key in keys:
            if await self.exists(key):
                yield key
        if not self.is_replaced(prefix):
            async for key in self._target.list_prefix(prefix and prefix + "/"):
                if key not in keys and not self.is_replaced(key) and not is_foreign_entry(key):
                    yield key

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        prefix = prefix.strip("/")
        keys = (
            key.removeprefix(prefix).lstrip("/") for key in self.changed_keys if is_at_or_below(key, prefix)
        )
        names = {key.partition("/")[0] for key in keys}
        if not self.is_replaced(prefix):
            if (target_names := self._buffers.target_names.get(prefix)) is None:
                target_names = [name async for name in self._target.list_dir(prefix)]
            self.listed_names.setdefault(prefix, target_names)
            for name in target_names:
                if not self.is_replaced(key := join_key(prefix, name)) and not is_foreign_entry(key):
                    names.add(name)
        for name in sorted(names):
            yield name
