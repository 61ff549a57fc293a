"""Decides where each input of a task comes from: this node's store, now or later, or another node."""

from reorder.node.context import EpochContext
from reorder.node.transfer.fetch import BlockFetcher, PartTarget, Transfer
from reorder.node.transfer.waiting import BlockWaiters
from reorder.protocol.grid import Region, is_empty_region
from reorder.protocol.version import BlockKey, Version
from reorder.storage.interface import Buffer


class InputSet:
    """The inputs of one task. One InputResolved is due for each unit of pending_count."""

    __slots__ = ("idle_seconds", "local_blocks", "pending_count", "transfers")

    def __init__(self) -> None:
        self.local_blocks: dict[BlockKey, Version] = {}
        self.transfers: list[Transfer] = []
        self.pending_count = 0
        self.idle_seconds = 0.0
        """Of the executors that had no task while this was the oldest set that was being received."""


class BlockResolver:
    def __init__(self, context: EpochContext, waiters: BlockWaiters, fetcher: BlockFetcher) -> None:
        self._context = context
        self._store = context.store
        self._waiters = waiters
        self._fetcher = fetcher
        self._idle_period: tuple[InputSet, int, float] | None = None

    @property
    def fetched_bytes(self) -> int:
        """The sum of Transfer.reserved_bytes over the parts that have been requested and not released."""
        return self._fetcher.reserved_bytes

    def measure_idle_time(self, idle_count: int, now: float) -> None:
        """Call this whenever idle_count, the number of idle executors, or the reads may have changed."""
        if self._idle_period is not None:
            inputs, previous_count, start_time = self._idle_period
            inputs.idle_seconds += previous_count * (now - start_time)
            self._idle_period = None
        if idle_count and self._fetcher.input_reads:
            consumers = (item for transfer in self._fetcher.input_reads for item in transfer.consumers)
            if isinstance(oldest := next(consumers, None), InputSet):
                self._idle_period = (oldest, idle_count, now)

    def request_part(
        self, inputs: InputSet, version: Version, block: int, region: Region, target: PartTarget | None = None
    ) -> None:
        if self._is_local(version, block):
            self.request_local_block(inputs, version, block)
        else:
            inputs.pending_count += 1
            inputs.transfers.append(self._fetcher.fetch_part(inputs, version, block, region, target=target))

    def _is_local(self, version: Version, block: int) -> bool:
        """A former holder's copy does not count: it may be discarded before the task is issued."""
        index, holders = self._context.index, self._context.view.get_block_shard(version, block).holders
        return holders[0] == index or (index in holders and (version.id, block) in self._store)

    def request_local_block(self, inputs: InputSet, version: Version, block: int) -> None:
        key = (version.id, block)
        inputs.local_blocks[key] = version
        if key not in self._store and not is_empty_region(version.get_block_region(block)):
            inputs.pending_count += 1
            self._waiters.wait_for_block(inputs, key)

    def share_inputs(self, inputs: InputSet, source: InputSet) -> None:
        """Give inputs the parts of source, which have all arrived."""
        inputs.local_blocks = dict(source.local_blocks)
        inputs.transfers = list(source.transfers)
        for transfer in inputs.transfers:
            transfer.consumers[inputs] = None

    def release_inputs(self, inputs: InputSet, corrupt_transfer: Transfer | None = None) -> None:
        if inputs.pending_count:
            for key in inputs.local_blocks:
                self._waiters.cancel_wait(inputs, key)
        while inputs.transfers:
            transfer = inputs.transfers.pop()
            self._fetcher.release_transfer(transfer, inputs, transfer is corrupt_transfer)

    def add_block(self, key: BlockKey, buffer: Buffer) -> None:
        """Name a filled buffer and resume its consumers."""
        self._store.insert(key, buffer)
        self._waiters.announce_block(key)

    def add_alias(self, key: BlockKey, source_key: BlockKey) -> None:
        self._store.alias(key, source_key)
        self._waiters.announce_block(key)
