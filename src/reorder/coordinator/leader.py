"""The leader's service to nodes and the driver: routes their requests, and proposes commands."""

import logging
from math import inf

from msgspec import msgpack

from reorder.consensus.replica import Replica
from reorder.coordinator.config import ClusterSettings
from reorder.coordinator.failure_domains import find_exposed_labels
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
from reorder.protocol.cluster import (
    Catalog,
    CutCommitted,
    HistoryPosition,
    Rejected,
    ShardsReleased,
    Shutdown,
)
from reorder.protocol.coordination import (
    CatalogExcerpt,
    CatalogRequest,
    ClientRequest,
    ClusterStatus,
    CommitRequest,
    DetachRequest,
    DrainRequest,
    FindLeader,
    Heartbeat,
    LeaderContact,
    LinkMeasured,
    MemberStatus,
    NodeHeartbeat,
    PeerReached,
    RequestDone,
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
        self._settings = settings
        self._replica = replica
        self._network = network
        self._now = now
        self._is_epoch_pending = False
        self._pending_cut: tuple[int, int] | None = None
        self._barrier_indices: dict[HistoryPosition, int] = {}
        """For each position that the record lacks, a log entry that was appended after its report."""
        self._is_formation_pending = False
        """The first epoch after a restart has not committed, so the record has the members that stopped."""
        self._lease_barrier_index = 0
        self._sessions: dict[str, PeerSession] = {}
        self._repair = RepairTracker(record)
        self._handover = Handover(record, self._sessions, self._repair, network, now)
        self._handover.handle_epoch(now)
        self._membership = Membership(
            record, settings, self._sessions, self._handover, self._repair, network, self._send_probe, now
        )
        self._views = ViewSender(record, self._membership.leases, network)

    def get_clients(self) -> list[str]:
        return list(self._sessions)

    def announce_coordinators(self) -> None:
        for peer in self._sessions:
            self._send_contact(peer)

    def suspend_leases(self) -> None:
        """This process was paused for long enough to be deposed, and no timeout has counted that."""
        self._lease_barrier_index = self._append_barrier()

    def handle_tick(self, now: float) -> None:
        self._now = now
        self._membership.check_timeouts(now)
        self._handover.check_health(now)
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

    def handle_receive_progress(self, peer: str, now: float) -> None:
        """The driver's heartbeats can queue behind a large cut, whose bytes then stand in for them."""
        self._now = now
        if self._membership.driver_slot.substitute_heartbeat(peer, now):
            self._send_contact(peer)

    def handle_request(self, peer: str, request: ClientRequest, now: float) -> None:
        self._now = now
        if isinstance(request, CommitRequest):
            self._handle_commit_request(peer, request)
        elif isinstance(request, FindLeader):
            self._send_contact(peer)
        elif isinstance(request, PeerReached):
            self._membership.handle_peer_reached(peer, request, now)
        elif isinstance(request, LinkMeasured):
            self._membership.handle_link_result(peer, request, now)
        elif isinstance(request, DetachRequest):
            self._membership.handle_detach(peer)
            self._propose_epoch()
        else:
            self._handle_heartbeat(peer, request)

    def request_drain(self, request: DrainRequest, now: float) -> RequestDone:
        return RequestDone(self._handover.handle_request(request, now))

    def select_catalog(self, request: CatalogRequest) -> CatalogExcerpt:
        catalog, position, prefix = self._record.catalog, self._record.get_position(), request.key_prefix
        version_ids = catalog.versions if request.version_ids is None else request.version_ids
        excerpt = Catalog(catalog.cut_number)
        excerpt.versions = {item: catalog.versions[item] for item in version_ids if item in catalog.versions}
        if prefix is not None:
            excerpt.bindings = {key: item for key, item in catalog.bindings.items() if key.startswith(prefix)}
        known = request.view_position
        has_view = known is not None and (known.token, known.epoch) == (position.token, position.epoch)
        is_contained = request.position is None or self._record.contains_position(request.position)
        view = None if has_view else self._views.get_node_view()
        return CatalogExcerpt(position, is_contained, excerpt, view, self._replica.log.history_id)

    def handle_command(self, command: RecordCommand, is_applied: bool) -> None:
        """Announce a command that has committed."""
        record = self._record
        if isinstance(command, StartEpoch):
            level = logging.WARNING if "evicted" in record.reason else logging.INFO
            logger.log(level, "Epoch %d: %s", record.epoch, record.reason)
            self._is_epoch_pending = self._is_formation_pending = False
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
            is_draining = self._handover.is_draining(member.node_id)
            disk_error = self._handover.disk_errors.get(member.node_id)
            members.append(MemberStatus(member, age, epoch, metrics, is_draining, disk_error))
        return ClusterStatus(
            leader=self._replica.address,
            term=self._replica.log.term,
            replicas=self._replica.get_statuses(),
            epoch=record.epoch,
            epoch_reason=record.reason,
            members=members,
            joining_nodes=self._membership.get_joining_ids(),
            is_forming=self._membership.is_forming or self._is_formation_pending,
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
            drained_incarnations=record.drained_incarnations,
            has_data_directory=self._settings.has_data_directory,
            exposed_domains=find_exposed_labels(
                record.members.values(), (shard.holders for shard in record.shards)
            ),
            absent_holder_ids=self._repair.find_absent_holders() if record.is_data_persistent else [],
        )

    def _propose(self, command: RecordCommand) -> None:
        self._replica.propose_command(msgpack.encode(command))

    def _append_barrier(self) -> int:
        """Return the index of a new entry, whose commit proves that this leader has not been deposed."""
        self._replica.propose_command(b"")
        return self._replica.log.last_index

    def _propose_epoch(self) -> None:
        was_forming, pause = self._membership.is_forming, self._handover.effect_pause
        pause_number = pause.number
        if not self._is_epoch_pending and (command := self._membership.plan_epoch(self._now)) is not None:
            self._is_epoch_pending, self._is_formation_pending = True, was_forming
            command.history_token = self._replica.get_term_token()
            command.failure_timeout = self._settings.failure_timeout
            command.has_data_directory = self._settings.has_data_directory
            self._propose(command)
        elif pause.number != pause_number and self._record.driver in self._sessions:
            self._send_probe(self._record.driver)

    def _send_contact(self, peer: str, is_probe: bool = False, lease_deadline: float = -inf) -> None:
        log, requests_commit = self._replica.log, self._handover.requests_commit
        self._network.send(
            peer,
            LeaderContact(
                log.term,
                self._now,
                log.get_addresses(),
                is_probe,
                requests_commit,
                lease_deadline,
                self._record.get_position(),
                log.history_id,
                self._repair.is_stalled(self._now),
                self._handover.health.requests_probe(peer),
                self._handover.effect_pause.number,
                self._membership.count_waiting_bytes(self._now) if peer == self._record.driver else 0,
            ),
        )

    def _send_probe(self, address: str) -> None:
        self._send_contact(address, is_probe=True)

    def _check_history(self, peer: str, heartbeat: Heartbeat) -> bool:
        """Return whether all that peer has seen is in the history of this leader. Otherwise reject peer."""
        log, record = self._replica.log, self._record
        positions = [] if heartbeat.position is None else [heartbeat.position]
        if isinstance(heartbeat, NodeHeartbeat):
            if heartbeat.history_id not in (None, log.history_id):
                reason = (
                    f"{peer} has history_id={heartbeat.history_id}, which is another history than "
                    f"history_id={log.history_id} of the coordinators. Give it a directory from the same "
                    "`reorder restore` as theirs, or an empty one"
                )
                self._reject_peer(peer, reason)
                return False
            positions += [HistoryPosition(token, 0, 0) for token in heartbeat.disk_tokens]
        position = next((item for item in positions if not record.contains_position(item)), None)
        if position is None:
            return True
        # The commit of a new entry proves that this leader was not just deposed.
        if position not in self._barrier_indices:
            self._barrier_indices[position] = self._append_barrier()
        elif log.commit_index >= self._barrier_indices[position]:
            reason = (
                f"{peer} has seen another history than that of the coordinators, which are at "
                f"epoch={record.epoch} and cut_number={record.catalog.cut_number} and have no "
                f"position={position}: they were bootstrapped again, or a directory was replaced by an old "
                "copy. Start them from their newest directories, or restore a backup with `reorder restore`"
            )
            self._reject_peer(peer, reason)
        return False

    def _reject_peer(self, peer: str, reason: str) -> None:
        logger.warning("Rejected: %s", reason)
        self._network.send(peer, Rejected(reason))

    def _handle_heartbeat(self, peer: str, heartbeat: Heartbeat) -> None:
        if not self._check_history(peer, heartbeat):
            return
        rejection = self._membership.handle_heartbeat(peer, heartbeat, self._replica.log.term, self._now)
        if rejection is not None:
            self._reject_peer(peer, rejection)
            return
        can_grant_lease = self._replica.log.commit_index >= self._lease_barrier_index
        lease_deadline = self._membership.grant_lease(peer, heartbeat, self._now) if can_grant_lease else -inf
        if isinstance(heartbeat, NodeHeartbeat) and self._membership.is_member(heartbeat.member):
            self._handover.health.handle_heartbeat(heartbeat, self._now)  # It may end a request for a probe.
        self._send_contact(peer, lease_deadline=lease_deadline)
        self._views.handle_heartbeat(peer, heartbeat, self._now)
        if not isinstance(heartbeat, NodeHeartbeat):
            self._propose_epoch()  # A driver attaches without waiting for a tick.
            return
        self._handle_drain_request(peer, heartbeat)
        if heartbeat.epoch == self._record.epoch and self._membership.is_member(heartbeat.member):
            self._repair.add_report(
                heartbeat.member.node_id, heartbeat.repaired_shards, heartbeat.lacks_only_lost_blocks
            )
            pending_count = heartbeat.metrics.get("blocks_to_repair", 0)
            self._repair.record_progress(heartbeat.member.node_id, pending_count, self._now)
            shards = self._record.shards
            if released := [
                number for number in heartbeat.former_shards if not shards[number].former_holders
            ]:
                self._network.send(peer, ShardsReleased(heartbeat.epoch, released))

    def _handle_drain_request(self, peer: str, heartbeat: NodeHeartbeat) -> None:
        if self._membership.is_member(heartbeat.member):
            self._handover.handle_heartbeat(heartbeat, self._now)
            if self._handover.are_all_members_stopping and not self._membership.is_join_scheduled:
                for member in self._record.members.values():
                    notice = Shutdown(bool(self._record.catalog.versions), incarnation=member.incarnation)
                    self._network.send(member.address, notice)
        elif self._handover.can_exit(heartbeat):
            self._network.send(peer, Shutdown(is_drained=True, incarnation=heartbeat.member.incarnation))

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
