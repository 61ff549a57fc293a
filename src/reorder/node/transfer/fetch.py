"""The reader's side of a transfer: pulls parts of blocks from other nodes."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple, cast

from reorder.node.context import EpochContext
from reorder.node.transfer.events import BlockFailure, EventQueue, InputResolved
from reorder.node.transfer.partial_copies import PartialCopies
from reorder.node.transfer.serving import MAX_INLINE_BYTES, needs_lease
from reorder.protocol.bulk import BulkRead, LeasedRegion, RetrySources
from reorder.protocol.cluster import Member
from reorder.protocol.grid import Region
from reorder.protocol.identifiers import RequestId
from reorder.protocol.messages import FaultKind, InlinePart, Lease, Location, Missing, Release, make_pull
from reorder.protocol.version import BlockKey, Version
from reorder.storage.interface import Buffer, StorageFullError

TRANSFER_OBJECT_BYTES = 1024
HEAP_BYTE_WEIGHT = 4
"""The budget for parts is a share of the arena. The node's own heap has much less space."""


class PartTarget(NamedTuple):
    """Where a data connection writes a part, in place of a buffer of its own."""

    allocate_buffer: Callable[[], Buffer]
    """Runs before each read. It may raise StorageFullError, and keeps its pin."""
    offset: int


class _Request:
    """A Pull that its owner has open. A lease covers the whole block, so all large parts of it share one."""

    __slots__ = ("id", "key", "lease", "owner", "transfers")

    def __init__(self, request_id: RequestId, owner: Member, key: BlockKey) -> None:
        self.id = request_id
        self.owner = owner
        self.key = key
        self.lease: Lease | None = None
        self.transfers: dict[Transfer, None] = {}


class Transfer:
    """One part of a remote block. When it has arrived, exactly one of source and failure is set."""

    __slots__ = (
        "buffer",
        "consumers",
        "failure",
        "first_owner",
        "is_commit_copy",
        "is_repair",
        "is_resumable",
        "key",
        "nbytes",
        "offset",
        "primary",
        "priority",
        "read",
        "region",
        "request",
        "retries",
        "source",
        "spare_bytes",
        "target",
        "version",
    )

    def __init__(
        self,
        owner: Member,
        version: Version,
        block: int,
        region: Region,
        is_repair: bool,
        priority: tuple[bool, int],
    ) -> None:
        self.primary = self.first_owner = owner
        self.request: _Request | None = None
        self.version = version
        self.key = (version.id, block)
        self.region = region
        self.is_repair = is_repair
        self.is_commit_copy = False
        self.spare_bytes = 0
        """Memory that the allocation of buffer must leave free."""
        self.is_resumable = False
        """When its read ends, the buffer becomes a PartialCopy."""
        self.priority = priority
        """(is_background, number). Tasks request their inputs in program order."""
        self.nbytes = version.get_region_nbytes(region)
        self.read: BulkRead | None = None
        """While this is set, another process may write to buffer."""
        self.retries: RetrySources | None = None
        self.buffer: Buffer | None = None
        self.source: Location | bytes | None = None
        self.target: PartTarget | None = None
        self.offset = 0
        """Of the part in source."""
        self.failure: BlockFailure | None = None
        self.consumers: dict[object, None] = {}

    @property
    def is_lease(self) -> bool:
        """A lease covers the whole block, whatever region was requested."""
        return self.buffer is None and type(self.source) is Location

    @property
    def reserved_bytes(self) -> int:
        """What the part counts for in the budget. One that may travel in a message takes heap memory."""
        if not needs_lease(self.nbytes, shares_memory=False):
            return HEAP_BYTE_WEIGHT * (self.nbytes + TRANSFER_OBJECT_BYTES)
        return self.nbytes

    @property
    def has_arrived(self) -> bool:
        return self.source is not None or self.failure is not None


class BlockFetcher:
    """Each fetch yields one InputResolved for its consumer, who must eventually call release_transfer."""

    def __init__(self, context: EpochContext, events: EventQueue, partial_copies: PartialCopies) -> None:
        self._partial_copies = partial_copies
        self._context = context
        self._store = context.store
        self._events = events
        self._requests: dict[int, _Request] = {}
        self._lease_requests: dict[tuple[str, BlockKey], _Request] = {}
        """By (address, block): those that a new transfer may join."""
        self._shared: dict[tuple[BlockKey, Region], Transfer] = {}
        self._last_request_id = self._transfer_count = 0
        self.reserved_bytes = 0
        self.input_reads: dict[Transfer, None] = {}
        """The parts that data connections are receiving for tasks, oldest first."""

    def fetch_part(
        self,
        consumer: object,
        version: Version,
        block: int,
        region: Region,
        repair_source: int | None = None,
        is_background: bool = False,
        target: PartTarget | None = None,
        is_commit_copy: bool = False,
        spare_bytes: int = 0,
    ) -> Transfer:
        """Return a transfer from the block's primary, or from the member with the index repair_source.

        Concurrent consumers share one, unless it is for a repair, or has a lower priority or a target.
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
            self._transfer_count += 1
            priority = (is_background, self._transfer_count)
            transfer = Transfer(owner, version, block, region, repair_source is not None, priority)
            transfer.target, transfer.is_commit_copy = target, is_commit_copy
            transfer.spare_bytes = spare_bytes
            if repair_source is None and not (is_background or spare_bytes) and target is None:
                self._shared[transfer.key, region] = transfer
            self.reserved_bytes += transfer.reserved_bytes
            self._request_part(transfer, owner)
        if transfer.has_arrived:
            self._events.append(InputResolved(consumer, transfer.failure))
        transfer.consumers[consumer] = None
        return transfer

    def get_leasing_peers(self) -> set[str]:
        return {request.owner.address for request in self._requests.values() if request.lease is not None}

    def keep_arrived_parts(self, transfer: Transfer) -> None:
        """The epoch has ended, and the next may copy the whole block of transfer again."""
        if transfer.read is not None:
            transfer.is_resumable = True
            self._partial_copies.cancelled_keys.add(transfer.key)

    def release_transfer(self, transfer: Transfer, consumer: object, is_corrupt: bool = False) -> None:
        del transfer.consumers[consumer]
        if is_corrupt and transfer.request is not None:
            self._close_request(transfer.request, is_corrupt=True)
        if transfer.consumers:
            return
        self._leave_request(transfer)
        if self._shared.get((transfer.key, transfer.region)) is transfer:
            del self._shared[transfer.key, transfer.region]
        self.reserved_bytes -= transfer.reserved_bytes
        if transfer.read is not None:
            self._context.bulk.cancel_read(transfer.read)
        else:
            self._release_buffer(transfer)

    def handle_answer(self, answer: InlinePart | Lease | Missing) -> None:
        if (request := self._requests.get(answer.request_id)) is None:
            return
        if isinstance(answer, Lease):
            request.lease = answer
        else:
            self._forget_request(request)
        for transfer in list(request.transfers):
            self._apply_answer(transfer, request.owner, answer)
            self._announce_arrival(transfer)

    def _apply_answer(self, transfer: Transfer, owner: Member, answer: InlinePart | Lease | Missing) -> None:
        try:
            if isinstance(answer, Missing):
                if owner is transfer.first_owner:
                    self._request_fallback(transfer)
                else:
                    self._retry_transfer(transfer, None)
            elif isinstance(answer, InlinePart):
                self._store_part(transfer, answer.data)
            elif answer.access_key:
                self._start_read(transfer, owner, answer)
            else:
                transfer.source = answer.location
        except StorageFullError as error:
            transfer.failure = BlockFailure(FaultKind.STORAGE_FULL, str(error))

    def _request_fallback(self, transfer: Transfer) -> None:
        """A primary lacks a block for which it has no space. A repair chooses its own sources."""
        context, version, block = self._context, transfer.version, transfer.key[1]
        if not transfer.is_repair:
            for owner in context.view.get_fallback_sources(version, block, transfer.first_owner):
                if owner is not context.member:
                    transfer.first_owner, transfer.retries = owner, None
                    self._request_part(transfer, owner)
                    return
        transfer.failure = BlockFailure.from_lost_key(transfer.key)

    def _request_part(self, transfer: Transfer, owner: Member) -> None:
        """A retry takes a lease of its own, for which the owner looks at the block again."""
        context = self._context
        shares_memory = owner.memory_domain == context.member.memory_domain
        is_repair = transfer.is_repair or owner is not transfer.primary
        may_share = transfer.retries is None and not is_repair and needs_lease(transfer.nbytes, shares_memory)
        request = self._lease_requests.get((owner.address, transfer.key)) if may_share else None
        if request is None:
            self._last_request_id += 1
            request = _Request(RequestId(self._last_request_id), owner, transfer.key)
            self._requests[request.id] = request
            if may_share:
                self._lease_requests[owner.address, transfer.key] = request
            pull = make_pull(context.epoch, request.id, transfer.version, transfer.key[1], transfer.region)
            pull.shares_memory = shares_memory
            pull.is_repair = is_repair
            pull.is_retry = transfer.retries is not None
            pull.is_copy = transfer.is_repair or transfer.is_commit_copy or transfer.priority[0]
            context.network.send(owner.address, pull)
        request.transfers[transfer] = None
        transfer.request = request
        if request.lease is not None:
            self._apply_answer(transfer, owner, request.lease)

    def _leave_request(self, transfer: Transfer) -> None:
        if (request := transfer.request) is not None:
            transfer.request = None
            del request.transfers[transfer]
            if not request.transfers:
                self._close_request(request)

    def _close_request(self, request: _Request, is_corrupt: bool = False) -> None:
        if request.id in self._requests:
            self._forget_request(request)
            if self._context.is_current:
                release = Release(self._context.epoch, request.id, is_corrupt)
                self._context.network.send(request.owner.address, release)

    def _forget_request(self, request: _Request) -> None:
        del self._requests[request.id]
        if self._lease_requests.get((request.owner.address, request.key)) is request:
            del self._lease_requests[request.owner.address, request.key]

    def _store_part(self, transfer: Transfer, data: bytes) -> None:
        if transfer.nbytes <= MAX_INLINE_BYTES:
            transfer.source = data
        else:
            transfer.buffer = self._store.allocate(transfer.nbytes, transfer.spare_bytes)
            self._store.get_memory(transfer.buffer)[:] = data
            transfer.source = transfer.buffer.location

    def _start_read(self, transfer: Transfer, owner: Member, lease: Lease) -> None:
        copy, offset = None, 0
        if transfer.target is not None:
            buffer, offset = transfer.target.allocate_buffer(), transfer.target.offset
            self._store.retain(buffer)
        else:
            copy = self._partial_copies.take_copy(transfer.key, transfer.nbytes)
            buffer = copy.buffer if copy else self._store.allocate(transfer.nbytes, transfer.spare_bytes)
        transfer.buffer = buffer
        transfer.read = BulkRead(
            owner.address,
            lease.access_key,
            LeasedRegion.from_lease(lease, transfer.version, transfer.key[1], transfer.region),
            buffer.location,
            partial(self._finish_read, transfer, buffer),
            transfer.priority,
            copy.finished_offsets if copy else set(),
            offset,
            transfer.is_commit_copy,
        )
        if not (transfer.is_repair or transfer.is_commit_copy or transfer.priority[0]):
            self.input_reads[transfer] = None
        self._context.bulk.start_read(transfer.read)

    def _finish_read(self, transfer: Transfer, buffer: Buffer, error: OSError | None) -> None:
        read, transfer.read = cast(BulkRead, transfer.read), None
        self.input_reads.pop(transfer, None)
        self._leave_request(transfer)
        if transfer.is_resumable:
            transfer.buffer = None
            self._partial_copies.add_copy(transfer.key, buffer, read.finished_offsets)
            return
        if error is None and transfer.consumers:
            transfer.source, transfer.offset = buffer.location, read.target_offset
            self._announce_arrival(transfer)
            return
        self._release_buffer(transfer)
        if transfer.consumers and self._context.is_current:
            self._retry_transfer(transfer, error)

    def _retry_transfer(self, transfer: Transfer, error: OSError | None) -> None:
        """After the last attempt, the consumers wait for the end of the epoch."""
        context, view = self._context, self._context.view
        if transfer.retries is None:
            sources = view.get_retry_sources(transfer.version, transfer.key[1])
            others = [source for source in sources if source is not context.member]
            transfer.retries = RetrySources(transfer.first_owner, others)
        if (owner := transfer.retries.take_source(error)) is None:
            context.report_suspect(transfer.first_owner.address)
        else:
            context.tree.statistics["transfers_retried"] += 1
            self._request_part(transfer, owner)

    def _release_buffer(self, transfer: Transfer) -> None:
        if transfer.buffer is not None:
            self._store.release(transfer.buffer)
            transfer.buffer = None

    def _announce_arrival(self, transfer: Transfer) -> None:
        if transfer.has_arrived:
            self._events.extend(
                [InputResolved(consumer, transfer.failure) for consumer in transfer.consumers]
            )
