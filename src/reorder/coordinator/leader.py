"""The leader's service to nodes and the driver: routes their requests, and proposes commands."""

import logging
from math import inf

from msgspec import msgpack

from reorder.consensus.replica import Replica
from reorder.coordinator.config import ClusterSettings
from reorder.coordinator.handover import Handover
from reorder.coordinator.membership import Membership
from reorder.coordinator.record import (
    AllowLongLeases,
    CommitCut,
    Record,
    RecordCommand,
    ReleaseShards,
    StartEpoch,
)
from reorder.coordinator.repair import RepairTracker
from reorder.coordinator.session import PeerSession
from reorder.coordinator.view_delivery import ViewSender
from reorder.protocol.cluster import CutCommitted, Rejected, ShardsReleased, Shutdown
from reorder.protocol.coordination import (
    ClientRequest,
    ClusterStatus,
    CommitRequest,
    DetachRequest,
    FindLeader,
    Heartbeat,
    LeaderContact,
    MemberStatus,
    NodeHeartbeat,
    PeerReached,
    RequestDone,
    StartDrain,
)
from reorder.protocol.identifiers import Epoch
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
        self._sessions: dict[str, PeerSession] = {}
        self._repair = RepairTracker(record)
        self._handover = Handover(record, self._sessions, self._repair)
        self._handover.handle_epoch(now)
        self._membership = Membership(
            record, settings, self._sessions, self._handover, self._repair, network, self._send_probe, now
        )
        self._views = ViewSender(record, self._membership.leases, network)

    def get_clients(self) -> list[str]:
        addresses = [member.address for member in self._record.members.values()]
        return list(dict.fromkeys([*addresses, *self._sessions]))

    def announce_coordinators(self) -> None:
        for peer in self._sessions:
            self._send_contact(peer)

    def handle_tick(self, now: float) -> None:
        self._now = now
        self._membership.check_timeouts(now)
        if self._membership.needs_long_leases:
            self._propose(AllowLongLeases(self._record.epoch))
        self._propose_epoch()
        if shards := self._repair.take_releasable_shards():
            if not self._repair.count_repairing():
                logger.info("Epoch %d: every shard has all of its copies again", self._record.epoch)
            self._propose(ReleaseShards(self._record.epoch, shards))

    def handle_link_failure(self, peer: str, now: float) -> None:
        self._now = now
        self._views.handle_link_failure(peer)
        self._membership.handle_link_failure(peer, now)

    def handle_request(self, peer: str, request: ClientRequest, now: float) -> None:
        self._now = now
        if isinstance(request, CommitRequest):
            self._handle_commit_request(peer, request)
        elif isinstance(request, FindLeader):
            self._send_contact(peer)
        elif isinstance(request, PeerReached):
            self._membership.handle_peer_reached(peer, request, now)
        elif isinstance(request, DetachRequest):
            self._membership.handle_detach(peer)
            self._propose_epoch()
        else:
            self._handle_heartbeat(peer, request)

    def request_drain(self, node_ids: list[str]) -> RequestDone:
        """Tell those of node_ids that are members to drain, unless too few members would remain."""
        record = self._record
        members = [
            record.members[node_id] for node_id in dict.fromkeys(node_ids) if node_id in record.members
        ]
        members = [member for member in members if not self._handover.is_draining(member.node_id)]
        remaining_count = self._handover.count_remaining_members() - len(members)
        if members and remaining_count < record.replica_count:
            return RequestDone(
                f"draining node_ids={node_ids} would leave {remaining_count} node(s), but nothing commits "
                f"with fewer than replicas={record.replica_count}; add a node, or stop the whole cluster"
            )
        for member in members:
            self._network.send(member.address, StartDrain())
        return RequestDone()

    def handle_command(self, command: RecordCommand, is_applied: bool) -> None:
        """Announce a command that has committed."""
        record = self._record
        if isinstance(command, StartEpoch):
            level = logging.WARNING if "evicted" in record.reason else logging.INFO
            logger.log(level, "Epoch %d: %s", record.epoch, record.reason)
            self._is_epoch_pending = False
            self._repair.handle_epoch()
            self._handover.handle_epoch(self._now)
            self._membership.handle_epoch(self._now)
            self._views.broadcast_view(record.driver if record.driver in self._sessions else None, self._now)
        elif is_applied and isinstance(command, CommitCut) and record.driver is not None:
            self._network.send(record.driver, CutCommitted(command.epoch, command.cut.number))

    def get_status(self, now: float, cpu_seconds: float) -> ClusterStatus:
        record, sessions = self._record, self._sessions
        members = []
        for member in record.members.values():
            session = sessions.get(member.address)
            epoch, metrics = (
                (session.heartbeat.epoch, session.heartbeat.metrics) if session else (Epoch(0), {})
            )
            age = self._membership.get_heartbeat_age(member.address, now)
            members.append(
                MemberStatus(member, age, epoch, metrics, self._handover.is_draining(member.node_id))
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
            repairing_shard_count=self._repair.count_repairing(),
            driver=record.driver,
            driver_metrics=sessions[record.driver].heartbeat.metrics if record.driver in sessions else {},
            cut_number=record.catalog.cut_number,
            version_count=len(record.catalog.versions),
            binding_count=len(record.catalog.bindings),
            catalog_bytes=sum(version.nbytes for version in record.catalog.versions.values()),
            eviction_count=record.eviction_count,
            leader_cpu_seconds=cpu_seconds,
            driver_process=self._membership.driver_slot.get_driver_process(),
            unreachable_nodes=self._membership.get_unreachable_ids(),
        )

    def _propose(self, command: RecordCommand) -> None:
        self._replica.propose_command(msgpack.encode(command))

    def _propose_epoch(self) -> None:
        if not self._is_epoch_pending and (command := self._membership.plan_epoch(self._now)) is not None:
            self._is_epoch_pending = True
            self._propose(command)

    def _send_contact(self, peer: str, is_probe: bool = False, lease_deadline: float = -inf) -> None:
        log, requests_commit = self._replica.log, self._handover.requests_commit
        self._network.send(
            peer,
            LeaderContact(
                log.term, self._now, log.get_addresses(), is_probe, requests_commit, lease_deadline
            ),
        )

    def _send_probe(self, address: str) -> None:
        self._send_contact(address, is_probe=True)

    def _handle_heartbeat(self, peer: str, heartbeat: Heartbeat) -> None:
        rejection = self._membership.handle_heartbeat(peer, heartbeat, self._replica.log.term, self._now)
        if rejection is not None:
            logger.warning("Rejected: %s", rejection)
            self._network.send(peer, Rejected(rejection))
            return
        self._send_contact(peer, lease_deadline=self._membership.grant_lease(peer, heartbeat, self._now))
        self._views.handle_heartbeat(peer, heartbeat, self._now)
        if not isinstance(heartbeat, NodeHeartbeat):
            self._propose_epoch()  # A driver attaches without waiting for a tick.
            return
        if heartbeat.is_draining:
            self._handle_drain_request(peer, heartbeat)
        if heartbeat.epoch == self._record.epoch and self._membership.is_member(heartbeat.member):
            self._repair.add_report(
                heartbeat.member.node_id, heartbeat.repaired_shards, heartbeat.lacks_only_lost_blocks
            )
            shards = self._record.shards
            if released := [
                number for number in heartbeat.former_shards if not shards[number].former_holders
            ]:
                self._network.send(peer, ShardsReleased(heartbeat.epoch, released))

    def _handle_drain_request(self, peer: str, heartbeat: NodeHeartbeat) -> None:
        is_member = self._membership.is_member(heartbeat.member)
        if is_member:
            self._handover.add_request(heartbeat.member.node_id, self._now)
        if heartbeat.epoch <= self._record.epoch and not (is_member and self._handover.has_receivers):
            self._network.send(peer, Shutdown())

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
