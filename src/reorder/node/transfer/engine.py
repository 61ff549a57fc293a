"""The transfer layer of one epoch: owns its components and routes messages and events between them."""

from collections import deque
from typing import NamedTuple

from reorder.node.context import EpochContext
from reorder.node.transfer.copying import BlockCopier, BlockCopy
from reorder.node.transfer.events import BlockAwaited, EventQueue, InputResolved
from reorder.node.transfer.fetch import BlockFetcher
from reorder.node.transfer.partial_copies import PartialCopies
from reorder.node.transfer.repair import Repair
from reorder.node.transfer.replication import Replicator
from reorder.node.transfer.resolver import BlockResolver
from reorder.node.transfer.serving import BlockServer, OpenPull
from reorder.node.transfer.verification import SegmentVerifier
from reorder.node.transfer.waiting import BlockWaiters
from reorder.protocol.identifiers import VersionId
from reorder.protocol.messages import (
    CancelReplication,
    Free,
    InlinePart,
    Lease,
    Message,
    Missing,
    Pull,
    Release,
    Replicate,
    RetryRepairs,
    SharedBlock,
)
from reorder.protocol.version import BlockKey


class ShardsRepaired(NamedTuple):
    shards: list[int]


class TransferEngine:
    def __init__(
        self, context: EpochContext, restored_keys: set[BlockKey], partial_copies: PartialCopies
    ) -> None:
        self._context = context
        self._store = context.store
        self.events: EventQueue = deque()
        """Events that the next call of advance routes."""
        self._waiters = BlockWaiters(self.events)
        self._server = BlockServer(context, self._waiters)
        self._fetcher = BlockFetcher(context, self.events, partial_copies)
        self._copier = BlockCopier(context, self.events, self._waiters, self._fetcher)
        self._replicator = Replicator(context, self._copier, partial_copies)
        verifier = SegmentVerifier(context, restored_keys)
        self.repair = Repair(context, self._waiters, self._copier, verifier, context.view.catalog)
        self.resolver = BlockResolver(context, self._waiters, self._fetcher)

    @property
    def pending_copy_count(self) -> int:
        return self._replicator.pending_count + self.repair.pending_count

    def count_transfer_hosts(self) -> int:
        """Return the number of other hosts with which a lease is open, in either direction."""
        if not (peers := self._server.get_reading_peers() | self._fetcher.get_leasing_peers()):
            return 0
        hosts = {member.host for member in self._context.view.members if member.address in peers}
        return len(hosts - {self._context.member.host})

    def handle_message(self, peer: str, message: Message) -> None:
        match message:
            case Pull():
                self._server.handle_pull(peer, message)
            case InlinePart() | Lease() | Missing():
                self._fetcher.handle_answer(message)
            case SharedBlock():
                self._copier.handle_shared_block(message)
            case Release():
                self._server.handle_release(peer, message)
            case Free():
                version_ids: set[VersionId] = set(message.version_ids)
                for version_id in message.version_ids:
                    self._store.discard_version(version_id)
                    self._copier.held_versions.pop(version_id, None)
                self._replicator.forget_versions(version_ids)
                self.repair.forget_versions(version_ids)
            case Replicate():
                self._copier.held_versions.update((version.id, version) for version in message.versions)
                self._replicator.add_command(message)
            case CancelReplication():
                self._replicator.cancel_commands()
            case RetryRepairs():
                self.repair.retry_lost_blocks()

    def close_peer_pulls(self, peer: str) -> None:
        self._server.close_peer_pulls(peer)

    def handle_tick(self, now: float, is_repair_stalled: bool) -> None:
        self.repair.handle_tick(now)
        self._replicator.handle_tick(now, is_repair_stalled)

    def handle_released_shards(self, shards: list[int]) -> None:
        self._replicator.handle_released_shards(shards)

    def advance(self) -> list[InputResolved | ShardsRepaired]:
        """Start the transfers that have become possible. Return the events that concern other layers."""
        actions: list[InputResolved | ShardsRepaired] = []
        while True:
            while self.events:
                event = self.events.popleft()
                if isinstance(event, InputResolved):
                    if type(event.consumer) is OpenPull:
                        self._server.answer_pull(event.consumer, event.failure)
                    elif type(event.consumer) is BlockCopy:
                        self._copier.handle_arrival(event.consumer, event.failure)
                    else:
                        actions.append(event)
                elif isinstance(event, BlockAwaited):
                    self.repair.start_block(event.key)
                else:
                    (self.repair if event.is_repair else self._replicator).handle_copy_end(event)
            self._replicator.start_copies()
            if shards := self.repair.advance():
                actions.append(ShardsRepaired(shards))
            if not self.events:
                return actions

    def close(self) -> None:
        self._copier.close()
        self._server.close()
