"""The reader's side of a transfer: pulls parts of blocks from other nodes."""

from reorder.node.context import EpochContext
from reorder.node.transfer.events import BlockFailure, EventQueue, InputResolved
from reorder.node.transfer.serving import MAX_INLINE_BYTES
from reorder.protocol.fragments import FragmentAssembler
from reorder.protocol.grid import Region
from reorder.protocol.identifiers import RequestId
from reorder.protocol.messages import FaultKind, Fragment, Lease, Location, Missing, Release, make_pull
from reorder.protocol.version import BlockKey, Version
from reorder.storage.interface import Buffer, StorageFullError

TRANSFER_OBJECT_BYTES = 1024
HEAP_BYTE_WEIGHT = 4
"""The budget for parts is a share of the arena. The node's own heap has much less space."""


class Transfer:
    """One part of a remote block. When it has arrived, exactly one of source and failure is set."""

    __slots__ = (
        "assembler",
        "buffer",
        "consumers",
        "failure",
        "key",
        "nbytes",
        "peer",
        "region",
        "request_id",
        "source",
        "version",
    )

    def __init__(
        self, request_id: RequestId, peer: str, version: Version, block: int, region: Region
    ) -> None:
        self.request_id = request_id
        self.peer = peer
        self.version = version
        self.key = (version.id, block)
        self.region = region
        self.nbytes = version.get_region_nbytes(region)
        self.assembler = FragmentAssembler(self.nbytes)
        self.buffer: Buffer | None = None
        self.source: Location | bytes | None = None
        self.failure: BlockFailure | None = None
        self.consumers: dict[object, None] = {}

    @property
    def is_lease(self) -> bool:
        """A lease covers the whole block, whatever region was requested."""
        return self.buffer is None and type(self.source) is Location

    @property
    def reserved_bytes(self) -> int:
        """What the part counts for in the budget. A small one is kept on the heap."""
        if self.nbytes <= MAX_INLINE_BYTES:
            return HEAP_BYTE_WEIGHT * (self.nbytes + TRANSFER_OBJECT_BYTES)
        return self.nbytes

    @property
    def has_arrived(self) -> bool:
        return self.source is not None or self.failure is not None


class BlockFetcher:
    """Each fetch yields one InputResolved for its consumer, who must eventually call release_transfer."""

    def __init__(self, context: EpochContext, events: EventQueue) -> None:
        self._context = context
        self._store = context.store
        self._events = events
        self._transfers: dict[int, Transfer] = {}
        self._shared: dict[tuple[BlockKey, Region], Transfer] = {}
        self._last_request_id = 0
        self.reserved_bytes = 0

    def fetch_part(
        self,
        consumer: object,
        version: Version,
        block: int,
        region: Region,
        repair_source: int | None = None,
        is_background: bool = False,
    ) -> Transfer:
        """Return a transfer from the block's primary, or from the member with the index repair_source.

        Concurrent consumers share one, unless it is for a repair or has a lower priority.
        """
        context = self._context
        transfer = self._shared.get(((version.id, block), region)) if repair_source is None else None
        if transfer is None:
            view = context.view
            owner = (
                view.get_block_primary(version, block)
                if repair_source is None
                else view.members[repair_source]
            )
            self._last_request_id += 1
            transfer = Transfer(RequestId(self._last_request_id), owner.address, version, block, region)
            self._transfers[transfer.request_id] = transfer
            if repair_source is None and not is_background:
                self._shared[transfer.key, region] = transfer
            self.reserved_bytes += transfer.reserved_bytes
            pull = make_pull(context.epoch, transfer.request_id, version, block, region)
            pull.accepts_lease = owner.memory_domain == context.member.memory_domain
            pull.is_repair = repair_source is not None
            pull.is_background = is_background
            context.network.send(owner.address, pull)
        elif transfer.has_arrived:
            self._events.append(InputResolved(consumer, transfer.failure))
        transfer.consumers[consumer] = None
        return transfer

    def release_transfer(self, transfer: Transfer, consumer: object, is_corrupt: bool = False) -> None:
        del transfer.consumers[consumer]
        context = self._context
        is_held_by_peer = transfer.is_lease or transfer.source is None
        if context.is_current and (is_corrupt or (is_held_by_peer and not transfer.consumers)):
            context.network.send(transfer.peer, Release(context.epoch, transfer.request_id, is_corrupt))
        if transfer.consumers:
            return
        del self._transfers[transfer.request_id]
        if self._shared.get((transfer.key, transfer.region)) is transfer:
            del self._shared[transfer.key, transfer.region]
        self.reserved_bytes -= transfer.reserved_bytes
        if transfer.buffer is not None:
            self._store.release(transfer.buffer)

    def handle_answer(self, answer: Fragment | Lease | Missing) -> None:
        transfer = self._transfers.get(answer.request_id)
        if transfer is None or transfer.has_arrived:
            return
        if isinstance(answer, Lease):
            transfer.source = answer.location
        elif isinstance(answer, Missing):
            transfer.failure = BlockFailure.from_lost_key(transfer.key)
        elif transfer.nbytes <= MAX_INLINE_BYTES:
            transfer.source = bytes(answer.data)
        else:
            self._store_fragment(transfer, answer)
        if transfer.has_arrived:
            self._events.extend(
                [InputResolved(consumer, transfer.failure) for consumer in transfer.consumers]
            )

    def _store_fragment(self, transfer: Transfer, fragment: Fragment) -> None:
        if transfer.buffer is None:
            try:
                transfer.buffer = self._store.allocate(transfer.nbytes)
            except StorageFullError as error:
                transfer.failure = BlockFailure(FaultKind.STORAGE_FULL, str(error))
                return
        memory = self._store.get_memory(transfer.buffer)
        if transfer.assembler.add_fragment(memory, fragment.offset, fragment.data):
            transfer.source = transfer.buffer.location
