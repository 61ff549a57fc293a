"""Second copies: those that a cut needs before it commits, and those that a new epoch has to restore."""

from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator
from functools import partial

from reorder.node.context import EpochContext
from reorder.node.transfer.fetch import BlockFetcher, Transfer, describe_lost_block
from reorder.node.transfer.supply import BlockSupply
from reorder.protocol.cluster import Catalog
from reorder.protocol.grid import is_empty_region
from reorder.protocol.messages import FaultKind, Location, Replicate, TaskFault
from reorder.protocol.version import BlockKey, Version
from reorder.storage.interface import Buffer, StorageFullError

Failure = tuple[FaultKind, str]

MAX_REPAIR_BYTES = 1 << 25
MAX_REPAIR_TRANSFERS = 64
MAX_VERIFICATIONS = 4
REPAIR_RETRY_SECONDS = 5.0
"""After a repair has found no space."""


def iterate_held_blocks(context: EpochContext, versions: Iterable[Version]) -> Iterator[tuple[Version, int]]:
    """Yield each non-empty block of versions that belongs to a shard of this node."""
    for version in versions:
        for shard in context.held_shards:
            for block in version.placement.get_blocks(shard):
                if not is_empty_region(version.get_block_region(block)):
                    yield version, block


class BlockCopier:
    """Copies whole blocks from other nodes into the store."""

    def __init__(self, context: EpochContext, supply: BlockSupply, fetcher: BlockFetcher) -> None:
        self._context = context
        self._supply = supply
        self._fetcher = fetcher
        self._waiting: dict[object, Transfer] = {}

    def copy_block(
        self,
        version: Version,
        block: int,
        on_done: Callable[[Failure | None], None],
        source: int | None = None,
    ) -> None:
        """Call on_done once, unless the epoch ends first."""
        user = object()
        on_arrival = partial(self._store_transfer, user, on_done)
        region = version.get_block_region(block)
        transfer = self._waiting[user] = self._fetcher.fetch_part(
            version, block, region, user, on_arrival, source
        )
        if transfer.has_arrived:
            on_arrival(transfer)

    def _store_transfer(
        self, user: object, on_done: Callable[[Failure | None], None], transfer: Transfer
    ) -> None:
        del self._waiting[user]
        store = self._context.store
        failure = transfer.failure
        if failure is None and transfer.buffer is not None:
            store.insert(transfer.key, transfer.buffer)
        elif failure is None:
            try:
                buffer = store.allocate(transfer.nbytes)
            except StorageFullError as error:
                failure = (FaultKind.STORAGE_FULL, str(error))
            else:
                finish = partial(self._finish_copy, user, on_done, transfer, buffer)
                if isinstance(transfer.source, Location):
                    store.copy_from(transfer.source, self._context.epoch, buffer, finish)
                elif transfer.source is not None:
                    store.get_memory(buffer)[:] = transfer.source
                    finish(True)
                return
        self._fetcher.release_transfer(transfer, user)
        if failure is None:
            self._supply.announce_block(transfer.key)
        on_done(failure)

    def _finish_copy(
        self,
        user: object,
        on_done: Callable[[Failure | None], None],
        transfer: Transfer,
        buffer: Buffer,
        is_valid: bool,
    ) -> None:
        context = self._context
        is_corrupt = not is_valid and isinstance(transfer.source, Location) and transfer.source.is_segment
        if is_valid and context.is_current:
            context.store.insert(transfer.key, buffer)
        context.store.release(buffer)
        self._fetcher.release_transfer(transfer, user, is_corrupt)
        if is_valid and context.is_current:
            self._supply.announce_block(transfer.key)
            on_done(None)
        elif not is_corrupt:
            context.request_epoch()

    def close(self) -> None:
        for user, transfer in self._waiting.items():
            self._fetcher.release_transfer(transfer, user)
        self._waiting.clear()


class CutReplication:
    """This node's share of one Replicate command."""

    def __init__(
        self, context: EpochContext, supply: BlockSupply, copier: BlockCopier, command: Replicate
    ) -> None:
        self._context = context
        self._command = command
        self._keys: list[BlockKey] = []
        self._pending_count = 1
        self._has_failed = False
        for version, block in iterate_held_blocks(context, command.versions):
            key = (version.id, block)
            self._keys.append(key)
            if key in context.store:
                continue
            self._pending_count += 1
            if context.get_primary(version.placement.get_shard(block)) == context.index:
                supply.wait_for_block(key, self, partial(self._finish_repair, key))
            else:
                copier.copy_block(version, block, self._finish_block)
        self._finish_block(None)

    def _finish_repair(self, key: BlockKey, exists: bool) -> None:
        self._finish_block(None if exists else (FaultKind.DATA_LOST, describe_lost_block(key)))

    def _record_failure(self, kind: FaultKind, text: str) -> None:
        self._has_failed = True
        detail = f"node {self._context.member.node_id}: {text}".encode()
        self._context.tree.replicas.record_fault(TaskFault((self._command.sequence, 0, 0), kind, detail))

    def _finish_block(self, failure: Failure | None) -> None:
        if failure is not None:
            self._record_failure(*failure)
        self._pending_count -= 1
        if self._pending_count:
            return
        if self._command.durable and self._keys and not self._has_failed:
            self._context.store.persist(self._keys, self._finish_command)
        else:
            self._finish_command(None)

    def _finish_command(self, disk_error: str | None) -> None:
        if not self._has_failed and not all(key in self._context.store for key in self._keys):
            return  # A segment was corrupt, so the store has requested an epoch that repairs it.
        if disk_error is not None:
            self._record_failure(FaultKind.STORAGE_FULL, disk_error)
        self._context.tree.replicas.finish_command(self._command.sequence)


class Repair:
    """Fetches, in the background, the committed blocks of this node's shards that it lacks.

    A shard counts as repaired, and its former holders discard their copies, only once its blocks of durable
    versions are on this node's disk, and those that it found there at start-up have passed their checksums.
    """

    def __init__(
        self,
        context: EpochContext,
        supply: BlockSupply,
        copier: BlockCopier,
        catalog: Catalog,
        report_repaired: Callable[[list[int]], None],
    ) -> None:
        self._context = context
        self._supply = supply
        self._copier = copier
        self._report_repaired = report_repaired
        self._queue: OrderedDict[BlockKey, Version] = OrderedDict()
        self._absent: dict[int, dict[int, int]] = {}
        """version id -> block -> shard, for blocks that are queued, in transfer or lost."""
        self._absent_counts = dict.fromkeys(context.held_shards, 0)
        self._active_count = self._active_bytes = 0
        self._durable_keys: dict[int, list[BlockKey]] = {}
        """By shard, until they are on disk."""
        self._unverified: dict[BlockKey, int] = {}
        """key -> shard, for restored blocks that wait for verification."""
        self._retries: list[Callable[[], None]] = []
        self._retry_time = 0.0
        self._verifying_count = 0
        self._freed_version_ids: set[int] = set()
        for version, block in iterate_held_blocks(context, catalog.versions.values()):
            shard = version.placement.get_shard(block)
            if version.id in catalog.durable_versions:
                self._durable_keys.setdefault(shard, []).append((version.id, block))
            if (version.id, block) not in context.store:
                self._queue[version.id, block] = version
                self._absent.setdefault(version.id, {})[block] = shard
                self._absent_counts[shard] += 1
            elif (version.id, block) in context.restored_keys:
                self._unverified[version.id, block] = shard
                self._absent_counts[shard] += 1
        supply.on_demand = self._start_block
        self._report_shards(context.held_shards)

    @property
    def absent_count(self) -> int:
        return sum(self._absent_counts.values())

    def start_transfers(self) -> None:
        while (
            self._queue
            and self._active_count < MAX_REPAIR_TRANSFERS
            and self._active_bytes < MAX_REPAIR_BYTES
        ):
            self._start_block(next(iter(self._queue)))
        while self._unverified and self._verifying_count < MAX_VERIFICATIONS:
            key, shard = self._unverified.popitem()
            self._verifying_count += 1
            if (buffer := self._context.store.acquire(key)) is None:
                self._finish_verification(key, shard, None, None)  # Freed, or a new epoch is on its way.
            else:
                self._context.store.open_memory(
                    buffer, partial(self._finish_verification, key, shard, buffer)
                )

    def _finish_verification(
        self, key: BlockKey, shard: int, buffer: Buffer | None, memory: memoryview | None
    ) -> None:
        self._verifying_count -= 1
        if buffer is not None:
            path = buffer.location.path
            self._context.store.release(buffer)
            if memory is None and key in self._context.store:
                self._supply.discard_corrupt_segment(path)
                return
        if memory is None and key[0] not in self._freed_version_ids:
            return
        self._context.restored_keys.discard(key)
        self._absent_counts[shard] -= 1
        if self._context.is_current:
            self._report_shards([shard])

    def handle_tick(self, now: float) -> None:
        if not self._retries:
            self._retry_time = now + REPAIR_RETRY_SECONDS
        elif now >= self._retry_time:
            retries, self._retries, self._retry_time = self._retries, [], now + REPAIR_RETRY_SECONDS
            for retry in retries:
                retry()

    def forget_version(self, version_id: int) -> None:
        if self._unverified or self._verifying_count:
            self._freed_version_ids.add(version_id)
        for block, shard in self._absent.pop(version_id, {}).items():
            self._queue.pop((version_id, block), None)
            self._supply.lost_keys.discard((version_id, block))
            self._absent_counts[shard] -= 1
            self._report_shards([shard])

    def _report_shards(self, shards: list[int]) -> None:
        complete = [shard for shard in shards if not self._absent_counts[shard]]
        if repaired := [shard for shard in complete if shard not in self._durable_keys]:
            self._report_repaired(repaired)
        for shard in complete:
            if shard in self._durable_keys:
                self._context.store.persist(self._durable_keys[shard], partial(self._finish_persist, shard))

    def _finish_persist(self, shard: int, disk_error: str | None) -> None:
        if disk_error is None:
            self._durable_keys.pop(shard, None)
            self._report_repaired([shard])
        else:
            self._retries.append(partial(self._report_shards, [shard]))

    def _requeue_block(self, version: Version, block: int) -> None:
        if version.id in self._absent:
            self._supply.lost_keys.discard((version.id, block))
            self._queue[version.id, block] = version

    def _start_block(self, key: BlockKey) -> None:
        if (version := self._queue.pop(key, None)) is None:
            return
        shard = self._context.shards[version.placement.get_shard(key[1])]
        sources = [index for index in (*shard.holders, *shard.former_holders) if index != self._context.index]
        self._active_count += 1
        self._active_bytes += version.get_region_nbytes(version.get_block_region(key[1]))
        self._continue_block(version, key[1], sources, (FaultKind.DATA_LOST, ""))

    def _continue_block(
        self, version: Version, block: int, sources: list[int], failure: Failure | None
    ) -> None:
        key = (version.id, block)
        is_live = version.id in self._absent
        is_full = failure is not None and failure[0] == FaultKind.STORAGE_FULL
        if failure is not None and not is_full and is_live and sources:
            self._copier.copy_block(
                version, block, partial(self._continue_block, version, block, sources[1:]), sources[0]
            )
            return
        self._active_count -= 1
        self._active_bytes -= version.get_region_nbytes(version.get_block_region(block))
        if not is_live:
            self._context.store.discard(key)
        elif key in self._context.store:
            shard = self._absent[version.id].pop(block)
            self._absent_counts[shard] -= 1
            self._report_shards([shard])
        else:
            if is_full:
                self._retries.append(partial(self._requeue_block, version, block))
            self._supply.announce_block(key, exists=False)
