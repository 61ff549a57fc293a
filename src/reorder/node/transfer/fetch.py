"""The reader's side of a transfer: pulls parts of blocks from other nodes."""

from collections.abc import Callable

from reorder.node.context import EpochContext
from reorder.node.transfer.supply import MAX_INLINE_BYTES
from reorder.protocol.grid import Region
from reorder.protocol.messages import FaultKind, Fragment, Lease, Location, Missing, Release, make_pull
from reorder.protocol.version import BlockKey, Version
from reorder.storage.interface import Buffer, StorageFullError


class Transfer:
    """One part of a remote block. When it has arrived, exactly one of source and failure is set."""

    __slots__ = (
        "buffer",
        "failure",
        "key",
        "nbytes",
        "peer",
        "received_bytes",
        "region",
        "request_id",
        "source",
        "users",
        "version",
    )

    def __init__(self, request_id: int, peer: str, version: Version, block: int, region: Region) -> None:
        self.request_id = request_id
        self.peer = peer
        self.version = version
        self.key = (version.id, block)
        self.region = region
        self.nbytes = version.get_region_nbytes(region)
        self.received_bytes = 0
        self.buffer: Buffer | None = None
        self.source: Location | bytes | None = None
        self.failure: tuple[FaultKind, str] | None = None
        self.users: dict[object, Callable[[Transfer], None]] = {}

    @property
    def is_lease(self) -> bool:
        """A lease covers the whole block, whatever region was requested."""
        return self.buffer is None and type(self.source) is Location

    @property
    def has_arrived(self) -> bool:
        return self.source is not None or self.failure is not None


class BlockFetcher:
    def __init__(self, context: EpochContext) -> None:
        self._context = context
        self._store = context.store
        self._transfers: dict[int, Transfer] = {}
        self._shared: dict[tuple[BlockKey, Region], Transfer] = {}
        self._next_request_id = 0
        self.reserved_bytes = 0

    def fetch_part(
        self,
        version: Version,
        block: int,
        region: Region,
        user: object,
        on_arrival: Callable[[Transfer], None],
        repair_source: int | None = None,
    ) -> Transfer:
        """Return a transfer from the block's primary, or from repair_source. Concurrent users share one.

        on_arrival is called only if the transfer has not yet arrived. Each user must call release_transfer.
        """
        context = self._context
        transfer = self._shared.get(((version.id, block), region)) if repair_source is None else None
        if transfer is None:
            primary = context.get_primary(version.placement.get_shard(block))
            owner = context.members[primary if repair_source is None else repair_source]
            self._next_request_id += 1
            transfer = Transfer(self._next_request_id, owner.address, version, block, region)
            self._transfers[transfer.request_id] = transfer
            if repair_source is None:
                self._shared[transfer.key, region] = transfer
            self.reserved_bytes += transfer.nbytes
            pull = make_pull(context.epoch, transfer.request_id, version, block, region)
            pull.accepts_lease = owner.memory_domain == context.member.memory_domain
            pull.is_repair = repair_source is not None
            context.network.send(owner.address, pull)
        transfer.users[user] = on_arrival
        return transfer

    def release_transfer(self, transfer: Transfer, user: object, is_corrupt: bool = False) -> None:
        del transfer.users[user]
        context = self._context
        if context.is_current and (
            is_corrupt or (not transfer.users and (transfer.is_lease or not transfer.has_arrived))
        ):
            context.network.send(transfer.peer, Release(context.epoch, transfer.request_id, is_corrupt))
        if transfer.users:
            return
        del self._transfers[transfer.request_id]
        if self._shared.get((transfer.key, transfer.region)) is transfer:
            del self._shared[transfer.key, transfer.region]
        self.reserved_bytes -= transfer.nbytes
        if transfer.buffer is not None:
            self._store.release(transfer.buffer)

    def handle_answer(self, answer: Fragment | Lease | Missing) -> None:
        transfer = self._transfers.get(answer.request_id)
        if transfer is None or transfer.has_arrived:
            return
        if isinstance(answer, Lease):
            transfer.source = answer.location
        elif isinstance(answer, Missing):
            transfer.failure = (FaultKind.DATA_LOST, describe_lost_block(transfer.key))
        elif transfer.nbytes <= MAX_INLINE_BYTES:
            transfer.source = bytes(answer.data)
        else:
            self._store_fragment(transfer, answer)
        if transfer.has_arrived:
            for user, on_arrival in list(transfer.users.items()):
                if user in transfer.users:
                    on_arrival(transfer)

    def _store_fragment(self, transfer: Transfer, fragment: Fragment) -> None:
        if transfer.buffer is None:
            try:
                transfer.buffer = self._store.allocate(transfer.nbytes)
            except StorageFullError as error:
                transfer.failure = (FaultKind.STORAGE_FULL, str(error))
                return
        memory = self._store.get_memory(transfer.buffer)
        memory[fragment.offset : fragment.offset + len(fragment.data)] = fragment.data
        transfer.received_bytes += len(fragment.data)
        if transfer.received_bytes == transfer.nbytes:
            transfer.source = transfer.buffer.location


def describe_lost_block(key: BlockKey) -> str:
    return f"no member holds block {key[1]} of version {key[0]}"
