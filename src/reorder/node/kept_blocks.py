"""The uncommitted blocks of earlier epochs, which stay until their driver says which it needs."""

from collections.abc import Container

from reorder.node.context import EpochContext
from reorder.protocol.cluster import View
from reorder.protocol.grid import is_empty_region
from reorder.protocol.messages import BlockListing, KeepBlocks, ListBlocks
from reorder.protocol.version import BlockKey
from reorder.storage.interface import CACHE_VERSION_ID, Store

DETACHED_SECONDS = 600.0
"""How long the blocks wait for a detached driver to attach again."""


class KeptBlocks:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._version_ids: set[int] = set()
        """Uncommitted at the start of the epoch, and not yet confirmed or discarded."""
        self._driver: str | None = None
        """The last that was attached."""
        self._is_detached = False
        self._expiry_time: float | None = None

    def begin_epoch(self, view: View) -> None:
        stored_ids = {key[0] for key in self._store.get_keys()}
        self._version_ids = {*stored_ids.difference(view.catalog.versions, [CACHE_VERSION_ID])}
        if self._driver is None or view.driver not in (None, self._driver):
            self._discard_versions(())
        self._driver, self._is_detached = view.driver or self._driver, view.driver is None
        if not self._is_detached:
            self._expiry_time = None

    def handle_tick(self, now: float) -> None:
        if self._is_detached and self._version_ids:
            self._expiry_time = self._expiry_time or now + DETACHED_SECONDS
            if now >= self._expiry_time:
                self._discard_versions(())

    def list_blocks(self, context: EpochContext, command: ListBlocks) -> None:
        """The scheduler finishes command."""
        versions = {version.id: version for version in command.versions}
        self._discard_versions(versions)
        listing = BlockListing(context.index, {}, {})
        for version in command.versions:
            for block in context.get_blocks(version.placement)[0]:
                if (version.id, block) not in self._store and not is_empty_region(
                    version.get_block_region(block)
                ):
                    listing.missing.setdefault(version.id, []).append(block)
        for version_id, block in self._get_keys():
            if context.view.get_block_shard(versions[version_id], block).holders[:1] != (context.index,):
                listing.copies.setdefault(version_id, set()).add(block)
        if listing.missing or listing.copies:
            context.tree.listings.append(listing)

    def keep_blocks(self, context: EpochContext, command: KeepBlocks) -> None:
        versions = {version.id: version for version in command.versions}
        self._discard_versions(versions)
        for key in self._get_keys():
            if context.index not in context.view.get_block_shard(versions[key[0]], key[1]).holders:
                self._store.discard(key)
        self._version_ids = set()

    def _get_keys(self) -> list[BlockKey]:
        return (
            [key for key in self._store.get_keys() if key[0] in self._version_ids]
            if self._version_ids
            else []
        )

    def _discard_versions(self, kept_ids: Container[int]) -> None:
        for key in self._get_keys():
            if key[0] not in kept_ids:
                self._store.discard(key)
        self._version_ids = {version_id for version_id in self._version_ids if version_id in kept_ids}
