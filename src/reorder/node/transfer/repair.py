"""Fetches, in the background, the committed blocks of this node's shards that it lacks.

A shard counts as repaired, and its former holders discard their copies, only once its blocks of durable
versions are on this node's disk, and those that it found there at start-up have passed their checksums.

A draining node may be killed before it has sent everything. So a primary first fetches the blocks that only
draining nodes have, and a backup takes them from the primary: each crosses a draining node's link once.
"""

from collections import OrderedDict
from functools import partial

from reorder.node.context import EpochContext
from reorder.node.transfer.copying import BlockCopier, BlockCopy
from reorder.node.transfer.draining_sources import DrainingSources
from reorder.node.transfer.events import BlockFailure, CopyEnded
from reorder.node.transfer.verification import SegmentVerifier
from reorder.node.transfer.waiting import BlockWaiters
from reorder.protocol.cluster import Catalog
from reorder.protocol.identifiers import VersionId
from reorder.protocol.messages import FaultKind
from reorder.protocol.version import BlockKey, Version

MAX_REPAIR_BYTES = 1 << 25
MAX_REPAIR_TRANSFERS = 64
REPAIR_RETRY_SECONDS = 5.0
"""After a repair has found no space."""

_Sources = list[int | None]
"""Indices of members. None is the primary once it has repaired the block, or else any other member."""


class Repair:
    def __init__(
        self,
        context: EpochContext,
        waiters: BlockWaiters,
        copier: BlockCopier,
        verifier: SegmentVerifier,
        catalog: Catalog,
    ) -> None:
        self._context = context
        self._waiters = waiters
        self._copier = copier
        self._verifier = verifier
        self._queue: OrderedDict[BlockKey, Version] = OrderedDict()
        self._active: dict[BlockKey, tuple[BlockCopy, _Sources]] = {}
        """The copy in flight, and the sources to try if it fails."""
        self._active_bytes = 0
        self._pending: dict[VersionId, dict[int, int]] = {}
        """version id -> block -> shard, for blocks that are queued, in flight, lost or unverified."""
        self._pending_counts = dict.fromkeys(context.held_shards, 0)
        self._durable_keys: dict[int, list[BlockKey]] = {}
        """By shard, until they are on disk."""
        self._delayed_blocks: dict[BlockKey, Version] = {}
        self._delayed_shards: list[int] = []
        self.blocked_shards: set[int] = set()
        """Unrepaired shards whose last copy or write found no space."""
        self._retry_time = 0.0
        self._complete_shards: list[int] = []
        """Shards that have no pending block and have not been reported."""
        self._draining_sources = DrainingSources(context.view)
        self._endangered_shards = self._draining_sources.by_shard.keys() & context.primary_shards
        held_blocks = list(context.iterate_held_blocks(catalog.versions.values()))
        if self._endangered_shards:
            held_blocks.sort(
                key=lambda item: item[0].placement.get_shard(item[1]) not in self._endangered_shards
            )
        for version, block in held_blocks:
            key, shard = (version.id, block), version.placement.get_shard(block)
            if version.id in catalog.durable_versions:
                self._durable_keys.setdefault(shard, []).append(key)
            if key not in context.store:
                self._queue[key] = version
            elif key in verifier.restored_keys:
                verifier.add_block(key)
            else:
                continue
            self._pending.setdefault(version.id, {})[block] = shard
            self._pending_counts[shard] += 1
        self._complete_shards = [shard for shard, count in self._pending_counts.items() if not count]
        self.pending_count = sum(self._pending_counts.values())
        self.lacks_only_lost_blocks = False
        """No member has a pending block, and the other blocks of durable versions are on disk."""
        self._is_saving_remainder = False

    @property
    def is_idle(self) -> bool:
        return not (self._queue or self._active)

    def advance(self) -> list[int]:
        """Start copies and writes, and return the shards that have been repaired since the last call."""
        if self.pending_count:
            while (
                self._queue
                and len(self._active) < MAX_REPAIR_TRANSFERS
                and self._active_bytes < MAX_REPAIR_BYTES
            ):
                self.start_block(next(iter(self._queue)))
            for key in self._verifier.advance():
                self._finish_block(key)
            if 0 < self.pending_count <= len(self._waiters.lost_keys) and not self._is_saving_remainder:
                self._save_remainder()
        if not self._complete_shards:
            return []
        shards, self._complete_shards = self._complete_shards, []
        for shard in shards:
            if shard in self._durable_keys:
                self._context.store.persist(self._durable_keys[shard], partial(self._finish_persist, shard))
        return [shard for shard in shards if shard not in self._durable_keys]

    def _save_remainder(self) -> None:
        """A shard with a lost block is never repaired, but a draining node must still be able to leave."""
        pending_keys = {
            (version_id, block) for version_id, blocks in self._pending.items() for block in blocks
        }
        if self._delayed_blocks or not pending_keys <= self._waiters.lost_keys:
            return

        def finish_persist(disk_error: str | None) -> None:
            self.lacks_only_lost_blocks = disk_error is None

        self._is_saving_remainder, store = True, self._context.store
        store.persist(
            [key for keys in self._durable_keys.values() for key in keys if key in store], finish_persist
        )

    def handle_tick(self, now: float) -> None:
        if self._delayed_blocks or self._delayed_shards:
            if now < self._retry_time:
                return
            self._complete_shards += self._delayed_shards
            self._queue.update(self._delayed_blocks)
            self._delayed_blocks, self._delayed_shards = {}, []
        self._retry_time = now + REPAIR_RETRY_SECONDS

    def forget_versions(self, version_ids: set[VersionId]) -> None:
        if not self._pending:
            return
        for version_id in sorted(self._pending.keys() & version_ids):
            for key in [(version_id, block) for block in self._pending[version_id]]:
                self._queue.pop(key, None)
                self._delayed_blocks.pop(key, None)
                self._waiters.lost_keys.discard(key)
                if key in self._active:
                    self._copier.cancel_copy(self._remove_active(key)[0])
                self._finish_block(key)
            del self._pending[version_id]

    def start_block(self, key: BlockKey) -> None:
        """Start the copy of key at once, if it is queued or delayed."""
        if (version := self._queue.pop(key, None) or self._delayed_blocks.pop(key, None)) is not None:
            self._try_sources(version, key[1], self._list_sources(version, key[1]))

    def _list_sources(self, version: Version, block: int) -> _Sources:
        shard, key = self._context.view.get_block_shard(version, block), (version.id, block)
        draining = self._draining_sources.choose_sources(version.placement.get_shard(block), key)
        if draining and shard.holders[0] != self._context.index:
            return [None]
        members = dict.fromkeys((*shard.holders, *draining, *shard.former_holders))
        return [index for index in members if index != self._context.index]

    def retry_lost_blocks(self) -> None:
        """A copy in flight may have asked the primary before that had the block, so it asks again too."""
        for key, (copy, _) in self._active.items():
            self._active[key] = (copy, self._list_sources(copy.version, copy.block))
        versions = self._context.view.catalog.versions
        self._queue.update((key, versions[key[0]]) for key in sorted(self._waiters.lost_keys))
        self._waiters.lost_keys.clear()
        self.lacks_only_lost_blocks = self._is_saving_remainder = False

    def handle_copy_end(self, event: CopyEnded) -> None:
        if (key := (event.version.id, event.block)) in self._active:
            self._try_sources(event.version, event.block, self._remove_active(key)[1], event.failure)

    def _try_sources(
        self, version: Version, block: int, sources: _Sources, failure: BlockFailure | None = None
    ) -> None:
        key = (version.id, block)
        if key in self._context.store:
            self._finish_block(key)
        elif failure is not None and failure.kind == FaultKind.STORAGE_FULL:
            self._delayed_blocks[key] = version
            self.blocked_shards.add(version.placement.get_shard(block))
            self._waiters.announce_failure(key, failure)
        elif sources:
            is_endangered = version.placement.get_shard(block) in self._endangered_shards
            spare_bytes = 0 if is_endangered else self._context.reserve_bytes
            copy = self._copier.start_copy(
                version, block, sources[0], is_repair=True, spare_bytes=spare_bytes
            )
            self._active[key] = (copy, sources[1:])
            self._active_bytes += version.get_region_nbytes(version.get_block_region(block))
        else:
            self._waiters.announce_loss(key)

    def _remove_active(self, key: BlockKey) -> tuple[BlockCopy, _Sources]:
        copy, sources = self._active.pop(key)
        self._active_bytes -= copy.version.get_region_nbytes(copy.version.get_block_region(key[1]))
        return copy, sources

    def _finish_block(self, key: BlockKey) -> None:
        if (shard := self._pending.get(key[0], {}).pop(key[1], None)) is not None:
            self.blocked_shards.discard(shard)
            self.pending_count -= 1
            self._pending_counts[shard] -= 1
            if not self._pending_counts[shard]:
                self._complete_shards.append(shard)

    def _finish_persist(self, shard: int, disk_error: str | None) -> None:
        if disk_error is None:
            del self._durable_keys[shard]
            self.blocked_shards.discard(shard)
            self._complete_shards.append(shard)
        else:
            self._delayed_shards.append(shard)
            self.blocked_shards.add(shard)
