"""Copies whole blocks from other nodes into the store."""

from functools import partial

from reorder.node.context import EpochContext
from reorder.node.transfer.events import BlockFailure, CopyEnded, EventQueue
from reorder.node.transfer.fetch import BlockFetcher, Transfer
from reorder.node.transfer.waiting import BlockWaiters
from reorder.protocol.messages import FaultKind, Location, SharedBlock
from reorder.protocol.version import BlockKey, Version
from reorder.storage.interface import Buffer, StorageFullError


class BlockCopy:
    """transfer is None while a primary waits for its own repair, or after it was handed to the store."""

    __slots__ = ("aliases", "block", "is_cancelled", "is_repair", "key", "transfer", "version")

    def __init__(self, version: Version, block: int, is_repair: bool) -> None:
        self.version = version
        self.block = block
        self.key = (version.id, block)
        self.is_repair = is_repair
        self.is_cancelled = False
        self.transfer: Transfer | None = None
        self.aliases: list[BlockKey] = []
        """Other names that the source has for the buffer."""


class BlockCopier:
    """Each copy yields one CopyEnded, unless it is cancelled or a new epoch is due."""

    def __init__(
        self, context: EpochContext, events: EventQueue, waiters: BlockWaiters, fetcher: BlockFetcher
    ) -> None:
        self._context = context
        self._store = context.store
        self._events = events
        self._waiters = waiters
        self._fetcher = fetcher
        self._copies: dict[BlockCopy, None] = {}
        self._remote_copies: dict[BlockKey, BlockCopy] = {}
        self.held_versions = dict(context.view.catalog.versions)
        """The live versions of which every holder must have its blocks."""

    def start_copy(
        self,
        version: Version,
        block: int,
        repair_source: int | None = None,
        is_background: bool = False,
        is_repair: bool = False,
        spare_bytes: int = 0,
    ) -> BlockCopy:
        """Copy a block from its primary, or from the member with the index repair_source."""
        copy = BlockCopy(version, block, is_repair)
        self._copies[copy] = None
        if (
            repair_source is None
            and self._context.view.get_block_primary(version, block) is self._context.member
        ):
            self._waiters.wait_for_block(copy, copy.key)
        else:
            self._remote_copies[copy.key] = copy
            region = version.get_block_region(block)
            is_commit_copy = repair_source is None and not is_background
            copy.transfer = self._fetcher.fetch_part(
                copy,
                version,
                block,
                region,
                repair_source,
                is_background,
                is_commit_copy=is_commit_copy,
                spare_bytes=spare_bytes,
            )
        return copy

    def cancel_copy(self, copy: BlockCopy) -> None:
        copy.is_cancelled = True
        self._remove_copy(copy)
        self._waiters.cancel_wait(copy, copy.key)
        if copy.transfer is not None:
            self._fetcher.release_transfer(copy.transfer, copy)
            copy.transfer = None

    def handle_shared_block(self, message: SharedBlock) -> None:
        """Store a buffer once. A copy per name can take many times the space that the driver has admitted."""
        if (copy := self._remote_copies.get(message.key)) is not None:
            copy.aliases = message.aliases
            if self._reuse_alias(copy):
                self._waiters.announce_block(copy.key)
                self.cancel_copy(copy)
                self._events.append(CopyEnded(copy.version, copy.block, copy.is_repair, None))

    def _get_held_aliases(self, copy: BlockCopy) -> list[BlockKey]:
        shard = copy.version.placement.get_shard(copy.block)
        return [
            key
            for key in copy.aliases
            if key[0] in self.held_versions
            and self.held_versions[key[0]].placement.get_shard(key[1]) == shard
        ]

    def _reuse_alias(self, copy: BlockCopy) -> bool:
        """Return whether the store had the bytes under another name, and now has them under copy.key."""
        for key in self._get_held_aliases(copy):
            if key in self._store:
                self._store.alias(copy.key, key)
                return True
        return False

    def _remove_copy(self, copy: BlockCopy) -> None:
        self._copies.pop(copy, None)
        if self._remote_copies.get(copy.key) is copy:
            del self._remote_copies[copy.key]

    def close(self) -> None:
        for copy in list(self._copies):
            if copy.transfer is not None and len(copy.transfer.consumers) == 1:
                self._fetcher.keep_arrived_parts(copy.transfer)
            self.cancel_copy(copy)

    def handle_arrival(self, copy: BlockCopy, failure: BlockFailure | None) -> None:
        if copy.is_cancelled:
            return
        transfer, copy.transfer = copy.transfer, None
        if transfer is None or failure is not None:
            self._end_copy(copy, transfer, failure)
        elif transfer.buffer is not None:
            self._insert_block(copy, transfer.buffer)
            self._end_copy(copy, transfer, None)
        else:
            try:
                buffer = self._store.allocate(transfer.nbytes, transfer.spare_bytes)
            except StorageFullError as error:
                self._end_copy(copy, transfer, BlockFailure(FaultKind.STORAGE_FULL, str(error)))
                return
            finish = partial(self._finish_fill, copy, transfer, buffer)
            if isinstance(transfer.source, Location):
                self._store.copy_from(transfer.source, self._context.epoch, buffer, finish)
            else:
                self._store.get_memory(buffer)[:] = transfer.source or b""
                finish(True)

    def _finish_fill(self, copy: BlockCopy, transfer: Transfer, buffer: Buffer, is_valid: bool) -> None:
        if is_valid and not copy.is_cancelled:
            self._insert_block(copy, buffer)
            self._end_copy(copy, transfer, None)
        else:
            source = transfer.source
            is_corrupt = (
                not is_valid
                and isinstance(source, Location)
                and (source.is_segment or source.overflow_checksum is not None)
            )
            self._fetcher.release_transfer(transfer, copy, is_corrupt)
            if not is_corrupt and not copy.is_cancelled:
                self._context.request_epoch(f"the source of block {copy.key} ended during its copy")
        self._store.release(buffer)

    def _insert_block(self, copy: BlockCopy, buffer: Buffer) -> None:
        if not self._reuse_alias(copy):
            self._store.insert(copy.key, buffer)
        self._waiters.announce_block(copy.key)
        for key in self._get_held_aliases(copy):
            self._store.alias(key, copy.key)
            self._waiters.announce_block(key)
        if not copy.is_repair:
            self._context.tree.statistics["bytes_replicated"] += buffer.nbytes

    def _end_copy(self, copy: BlockCopy, transfer: Transfer | None, failure: BlockFailure | None) -> None:
        self._remove_copy(copy)
        if transfer is not None:
            self._fetcher.release_transfer(transfer, copy)
        self._events.append(CopyEnded(copy.version, copy.block, copy.is_repair, failure))
