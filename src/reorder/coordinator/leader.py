"""The leader's service to nodes and the driver: views, commits and the release of repaired shards."""

import logging

from msgspec import msgpack

from reorder.consensus.replica import Replica
from reorder.coordinator.config import ClusterSettings
from reorder.coordinator.membership import Membership
from reorder.coordinator.record import Command, CommitCut, Record, ReleaseShards, StartEpoch
from reorder.protocol.cluster import CutCommitted, Rejected, ShardsReleased
from reorder.protocol.coordination import (
    ClientRequest,
    ClusterStatus,
    CommitRequest,
    DetachRequest,
    EncodedView,
    FindLeader,
    Heartbeat,
    LeaderContact,
    MemberStatus,
    NodeHeartbeat,
    encode_view,
)
from reorder.protocol.network import Network

logger = logging.getLogger(__name__)


class Leader:
    """Exists for one term. Whatever it tells a client is committed, so a deposed leader is merely late."""

    def __init__(
        self, record: Record, settings: ClusterSettings, replica: Replica, network: Network, now: float
    ) -> None:
        self._record = record
        self._replica = replica
        self._network = network
        self._now = now
        self._is_epoch_pending = False
        self._pending_cut: tuple[int, int] | None = None
        self._node_view: EncodedView | None = None
        self._unconfirmed_epochs: dict[str, int] = {}
        """The one view in flight to each peer. A slow peer skips epochs instead of falling further behind."""
        self._repaired_shards: dict[str, set[int]] = {}
        """By node id, in the current epoch."""
        self._releasable_shards: list[int] = []
        self._membership = Membership(record, settings, self._send_probe, now)

    def get_clients(self) -> list[str]:
        addresses = [member.address for member in self._record.members.values()]
        return list(dict.fromkeys([*addresses, *self._membership.sessions]))

    def announce_coordinators(self) -> None:
        for peer in self._membership.sessions:
            self._send_contact(peer)

    def handle_tick(self, now: float) -> None:
        self._now = now
        self._membership.check_timeouts(now)
        self._propose_epoch()
        if self._releasable_shards:
            self._propose(ReleaseShards(self._record.epoch, self._releasable_shards))
            self._releasable_shards = []

    def handle_link_failure(self, peer: str, now: float) -> None:
        self._now = now
        self._unconfirmed_epochs.pop(peer, None)
        self._membership.handle_link_failure(peer, now)

    def handle_request(self, peer: str, request: ClientRequest, now: float) -> None:
        self._now = now
        if isinstance(request, CommitRequest):
            self._handle_commit_request(peer, request)
        elif isinstance(request, FindLeader):
            self._send_contact(peer)
        elif isinstance(request, DetachRequest):
            self._membership.handle_detach(peer)
            self._propose_epoch()
        else:
            self._handle_heartbeat(peer, request)

    def handle_command(self, command: Command, is_applied: bool) -> None:
        """Announce a command that has committed."""
        record = self._record
        if isinstance(command, StartEpoch):
            logger.info("Epoch %d: %s", record.epoch, record.reason)
            self._is_epoch_pending = False
            self._node_view = None
            self._repaired_shards = {}
            self._releasable_shards = []
            self._membership.handle_epoch(self._now)
            if record.driver is not None and record.driver in self._membership.sessions:
                self._send_view(record.driver)
            for member in record.members.values():
                self._send_view(member.address)
        elif is_applied and isinstance(command, CommitCut) and record.driver is not None:
            self._network.send(record.driver, CutCommitted(command.epoch, command.cut.number))

    def get_status(self, now: float, cpu_seconds: float) -> ClusterStatus:
        record, sessions = self._record, self._membership.sessions
        members = []
        for member in record.members.values():
            session = sessions.get(member.address)
            epoch, metrics = (session.heartbeat.epoch, session.heartbeat.metrics) if session else (0, {})
            members.append(
                MemberStatus(member, self._membership.get_silence(member.address, now), epoch, metrics)
            )
        return ClusterStatus(
            leader=self._replica.address,
            term=self._replica.log.term,
            replicas=self._replica.get_statuses(),
            epoch=record.epoch,
            epoch_reason=record.reason,
            members=members,
            joining_nodes=self._membership.get_joining_ids(),
            is_forming=self._membership.is_forming,
            replica_count=record.replica_count,
            shard_count=len(record.shards),
            repairing_shard_count=sum(not self._is_repaired(number) for number in range(len(record.shards))),
            driver=record.driver,
            driver_metrics=sessions[record.driver].heartbeat.metrics if record.driver in sessions else {},
            cut_number=record.catalog.cut_number,
            version_count=len(record.catalog.versions),
            binding_count=len(record.catalog.bindings),
            catalog_bytes=sum(version.nbytes for version in record.catalog.versions.values()),
            eviction_count=record.eviction_count,
            leader_cpu_seconds=cpu_seconds,
        )

    def _propose(self, command: Command) -> None:
        self._replica.propose_command(msgpack.encode(command))

    def _propose_epoch(self) -> None:
        if not self._is_epoch_pending and (command := self._membership.plan_epoch(self._now)) is not None:
            self._is_epoch_pending = True
            self._propose(command)

    def _send_contact(self, peer: str, is_probe: bool = False) -> None:
        self._network.send(
            peer,
            LeaderContact(self._replica.log.term, self._now, self._replica.log.get_addresses(), is_probe),
        )

    def _send_probe(self, address: str) -> None:
        self._send_contact(address, is_probe=True)

    def _send_view(self, peer: str) -> None:
        if peer in self._unconfirmed_epochs:
            return
        self._unconfirmed_epochs[peer] = self._record.epoch
        if peer == self._record.driver:
            self._network.send(peer, encode_view(self._record.make_view(has_bindings=True)))
            return
        if self._node_view is None:
            self._node_view = encode_view(self._record.make_view(has_bindings=False))
        self._network.send(peer, self._node_view)

    def _handle_heartbeat(self, peer: str, heartbeat: Heartbeat) -> None:
        rejection = self._membership.handle_heartbeat(peer, heartbeat, self._replica.log.term, self._now)
        if rejection is not None:
            logger.warning("Rejected: %s", rejection)
            self._network.send(peer, Rejected(rejection))
            return
        self._send_contact(peer)
        if heartbeat.epoch >= self._unconfirmed_epochs.get(peer, 0):
            self._unconfirmed_epochs.pop(peer, None)
        is_node = isinstance(heartbeat, NodeHeartbeat)
        if heartbeat.epoch < self._record.epoch and (is_node or peer == self._record.driver):
            self._send_view(peer)
        if not isinstance(heartbeat, NodeHeartbeat):
            self._propose_epoch()  # A driver attaches without waiting for a tick.
        elif heartbeat.epoch == self._record.epoch:
            self._handle_shard_reports(peer, heartbeat)

    def _handle_commit_request(self, peer: str, request: CommitRequest) -> None:
        record, cut = self._record, request.cut
        if peer != record.driver or request.epoch != record.epoch:
            return
        if cut.number == record.catalog.cut_number:
            self._network.send(peer, CutCommitted(record.epoch, cut.number))
        elif cut.number == record.catalog.cut_number + 1 and self._pending_cut != (record.epoch, cut.number):
            if unknown_ids := record.find_unknown_versions(cut):
                reason = f"cut {cut.number} removes versions {unknown_ids}, which are not in the catalog"
                self._network.send(peer, Rejected(reason))
                self._membership.handle_detach(peer)
            else:
                self._pending_cut = (record.epoch, cut.number)
                self._propose(CommitCut(record.epoch, cut))

    def _handle_shard_reports(self, peer: str, heartbeat: NodeHeartbeat) -> None:
        record, node_id = self._record, heartbeat.member.node_id
        if not self._membership.is_member(heartbeat.member):
            return
        known_shards = self._repaired_shards.setdefault(node_id, set())
        if len(heartbeat.repaired_shards) > len(known_shards):
            new_shards = [number for number in heartbeat.repaired_shards if number not in known_shards]
            known_shards.update(new_shards)
            self._releasable_shards += [
                number
                for number in new_shards
                if 0 <= number < len(record.shards)
                and record.shards[number].former_holders
                and len(record.shards[number].holders) >= record.replica_count
                and self._is_repaired(number)
            ]
        released = [number for number in heartbeat.former_shards if not record.shards[number].former_holders]
        if released:
            self._network.send(peer, ShardsReleased(record.epoch, released))

    def _is_repaired(self, number: int) -> bool:
        holders = self._record.shards[number].holders
        return bool(holders) and all(number in self._repaired_shards.get(node_id, ()) for node_id in holders)
