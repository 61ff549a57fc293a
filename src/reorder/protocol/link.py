"""The state machine through which a node or the driver talks to the coordinators."""

from collections import deque
from math import inf

from reorder.protocol.cluster import (
    MAX_BINDING_BYTES,
    CatalogFullError,
    Cut,
    CutCommitted,
    HistoryPosition,
    Member,
    Notice,
    ShardsReleased,
    Shutdown,
    View,
)
from reorder.protocol.coordination import (
    HEARTBEAT_INTERVAL,
    CheckPeer,
    CommitRequest,
    DetachRequest,
    DriverHeartbeat,
    DriverIdentity,
    EncodedView,
    FindLeader,
    Heartbeat,
    LeaderContact,
    LinkMeasured,
    LinkMessage,
    MeasureLink,
    NodeHeartbeat,
    NotLeader,
    PeerReached,
    Ping,
    Pong,
    ProbeReply,
    ProbeRequest,
    decode_view,
)
from reorder.protocol.identifiers import Epoch
from reorder.protocol.link_probe import InterfaceCounter, LinkProbe
from reorder.protocol.network import Network
from reorder.protocol.tree import get_subtrees

__all__ = ["CoordinatorLink", "DriverIdentity", "LinkMessage"]

SEARCH_TIMEOUT = 0.9
"""After a heartbeat is unanswered for this long, the link also asks the other replicas."""

LEADER_TIMEOUT = 4.0
"""After this long it stops its heartbeats, so that a node which can send but not receive is evicted."""

COMMIT_RETRY_INTERVAL = 2.0
MIN_BYTES_PER_SECOND = 1 << 16
"""The same leader is not sent a cut again while a link of this rate would still carry it."""

RECONNECT_INTERVAL = 5.0
"""The link keeps a connection to every replica, so that a failover does not wait for handshakes."""

PROMPT_REPORT_COUNT = 4
"""Further suspects of one epoch wait for the next heartbeat."""

PING_PADDING_BYTES = 128 << 10
"""More than the largest IP packet."""

LINK_RATE_SECONDS = 60.0
"""The result of a LinkProbe holds for this long. The leader probes a slow link more often."""

DRAIN_TIMEOUT = 300.0
"""A node that was told to stop does so after this long, even if the others have not taken all of its data."""


class CoordinatorLink:
    """Finds the leader, sends heartbeats, retries requests and filters notices.

    Pass every message that is an instance of LinkMessage to handle_message, whatever its sender: a
    replacement coordinator can send before the link knows its address. After Rejected, Shutdown or detach,
    the link is closed and sends nothing.
    """

    def __init__(self, coordinators: list[str], identity: Member | DriverIdentity, network: Network) -> None:
        if not coordinators:
            raise ValueError("coordinators must contain at least one address")
        self.last_contact_time = -inf
        """Time of the last answer from a leader that has a quorum. Starts at the time of the first tick."""
        self.last_progress_time = -inf
        """When a part of a large message last arrived from the leader."""
        self.is_commit_requested = False
        """Nodes wait to leave or to take over shards. The driver should commit whatever retires."""
        self.is_repair_stalled = False
        self.is_probe_requested = False
        """The leader waits for a speed probe. The node clears this when the probe has ended."""
        self.has_uncommitted_work = False
        """Kept current by the driver. While it is true, primaries move only if they must."""
        self.pins_level = False
        """Kept current by the driver. See DriverHeartbeat."""
        self.lacks_capacity = False
        """Set by the driver. See DriverHeartbeat."""
        self.waiting_storage_bytes = 0
        """See LeaderContact."""
        self.are_effects_paused = False
        """The driver must start no launch with side effects, because a new epoch could repeat them."""
        self._effect_pause_number = 0
        self._has_uncommitted_effects = False
        self.lease_deadline = -inf
        """Until this time, the node may run tasks with external effects."""
        self.position: HistoryPosition | None = None
        """A node starts with that of its disk. The leader rejects a process from another history."""
        self.history_id: str | None = None
        """A node starts with that of its disk, or else takes that of its first leader."""
        self.disk_tokens: tuple[int, ...] = ()
        """See NodeHeartbeat."""
        self.count_interface_bytes: InterfaceCounter = list
        self._probe: LinkProbe | None = None
        self._missed_rate, self._missed_rate_time = inf, -inf
        self._effect_deadline = self._writer_deadline = -inf
        self._coordinators = tuple(coordinators)
        self._known_coordinators = set(coordinators)
        self._connected_coordinators: set[str] = set()
        self._reconnect_deadline = -inf
        self._identity = identity
        self._network = network
        self._is_closed = False
        self._now = -inf
        self._leader: str | None = None
        self._term = 0
        self._leader_time = 0.0
        self._heartbeat_deadline = -inf
        self._unanswered_since = inf
        self._metrics: dict[str, float] = {}
        self._epoch = Epoch(0)
        self._suspects: list[str | None] = []
        self._repaired_shards: set[int] = set()
        self._lacks_only_lost_blocks = False
        self._former_shards: set[int] = set()
        self._cut_number = 0
        self._commit_requests: deque[CommitRequest] = deque()
        self._commit_deadline = inf
        self._binding_sizes: dict[str, int] = {}
        """By key, once every requested cut has committed."""
        self._binding_bytes = 0
        self._is_draining = False
        self._disk_error: str | None = None
        self._stop_deadline = inf
        network.set_peers((), self._coordinators)

    @property
    def is_drain_abandoned(self) -> bool:
        """Whether a node that called request_drain should stop without waiting for Shutdown."""
        return self._stop_deadline != inf and (
            not self.is_connected
            or self._now - self._unanswered_since > LEADER_TIMEOUT
            or self.has_drain_timed_out
        )

    @property
    def is_connected(self) -> bool:
        return bool(self._connected_coordinators)

    @property
    def has_drain_timed_out(self) -> bool:
        return self._now >= self._stop_deadline

    @property
    def max_link_rate(self) -> float:
        """In bytes per second, if a recent probe has missed its target rate."""
        return self._missed_rate if self._now - self._missed_rate_time < LINK_RATE_SECONDS else inf

    def have_former_leases_expired(self, is_writer: bool) -> bool:
        """For the driver: whether no evicted node can still disturb a file writer, or a user's effects."""
        return self._now >= (self._writer_deadline if is_writer else self._effect_deadline)

    def is_coordinator(self, peer: str) -> bool:
        return peer in self._known_coordinators

    def set_metrics(self, metrics: dict[str, float]) -> None:
        """Set the values that the following heartbeats carry to the status command."""
        self._metrics = {name: float(value) for name, value in metrics.items()}

    def report_metric(self, name: str, value: float) -> None:
        """Change one of the metrics, and send them at once."""
        self._metrics = self._metrics | {name: float(value)}
        self._send_heartbeat()

    def set_uncommitted_effects(self, has_uncommitted_effects: bool) -> None:
        """For the driver: pass True before the dispatch of a launch with side effects."""
        self._has_uncommitted_effects = has_uncommitted_effects
        if self._effect_pause_number and not has_uncommitted_effects:
            self._send_heartbeat()

    def request_commit(self, epoch: Epoch, cut: Cut) -> None:
        """Retry cut until CutCommitted, or a newer View whose catalog.cut_number tells the outcome.

        Raise CatalogFullError, and change nothing, if the catalog cannot take the bindings of cut.
        """
        if epoch != self._epoch:
            return
        expected_number = self._cut_number + len(self._commit_requests) + 1
        if cut.number != expected_number:
            raise ValueError(f"cut number={cut.number} in epoch={epoch}, expected {expected_number}")
        self._reserve_bindings(cut)
        self._commit_requests.append(CommitRequest(epoch, cut))
        if len(self._commit_requests) == 1:
            self._send_commit_request()

    def report_suspect(self, epoch: Epoch, address: str | None) -> None:
        """Ask for a new epoch, because the link to address failed or, with None, for a local reason."""
        if epoch == self._epoch and address not in self._suspects:
            self._suspects.append(address)
            if len(self._suspects) <= PROMPT_REPORT_COUNT:
                self._send_heartbeat()

    def report_repaired(self, epoch: Epoch, shards: list[int]) -> None:
        """Report that this node has every committed block of shards.

        Report every shard that the node holds, in every epoch: a view does not list absent former holders.
        """
        if epoch == self._epoch:
            self._repaired_shards.update(shards)
            self._heartbeat_deadline = -inf

    def report_lost_remainder(self, epoch: Epoch) -> None:
        """Report that the blocks which this node still lacks are on no member."""
        self._lacks_only_lost_blocks |= epoch == self._epoch

    def request_drain(self) -> None:
        """Hand this node's shards over. Shutdown follows when it may stop."""
        self._stop_deadline = min(self._stop_deadline, self._now + DRAIN_TIMEOUT)
        if not self._is_draining:
            self._is_draining = True
            self._send_heartbeat()

    def report_disk_error(self, error: str | None) -> None:
        """While error is not None, other nodes should hold this node's shards."""
        if (error is None) != (self._disk_error is None):
            self._disk_error = error
            self._send_heartbeat()

    def detach(self) -> None:
        """Tell the leader, without retry, that the driver is closing, and close the link."""
        if self._leader is not None:
            self._network.send(self._leader, DetachRequest())
        self._close()

    def handle_tick(self, now: float) -> None:
        if self._now == -inf:
            self.last_contact_time = now
        self._now = now
        if self._is_closed:
            return
        if now >= self._heartbeat_deadline:
            self._heartbeat_deadline = now + HEARTBEAT_INTERVAL
            if now - self._unanswered_since > LEADER_TIMEOUT:
                self._leader = None
            if self._leader is None or now - self._unanswered_since > SEARCH_TIMEOUT:
                self._search_leader()
            self._unanswered_since = min(self._unanswered_since, now)
            self._send_heartbeat()
        if now >= self._reconnect_deadline and self._leader is not None:
            self._reconnect_deadline = now + RECONNECT_INTERVAL
            for address in self._coordinators:
                if address not in self._connected_coordinators:
                    self._network.send(address, FindLeader())
        if now >= self._commit_deadline:
            self._send_commit_request()
        if self._probe is not None:
            self._probe.handle_tick(now)
            self._report_finished_probe(self._probe)

    def send_extra_heartbeat(self) -> None:
        """Stands in for handle_tick while the process cannot read answers, and so changes no state."""
        self._send_heartbeat()

    def handle_link_failure(self, peer: str, now: float) -> None:
        self._connected_coordinators.discard(peer)
        if peer == self._leader:
            self._leader = None
            self._search_leader()

    def handle_receive_progress(self, peer: str, now: float) -> None:
        """The leader's answers can queue behind a large view, whose bytes then stand in for them."""
        if peer == self._leader:
            self.last_contact_time, self._unanswered_since = now, inf
            self.last_progress_time = now

    def handle_message(self, peer: str, message: LinkMessage, now: float) -> Notice | None:
        if self._is_closed:
            return None
        self._now = now
        if peer in self._known_coordinators:
            self._connected_coordinators.add(peer)
        match message:
            case CheckPeer():
                self._network.send(message.address, Ping(message.check_time, bytes(PING_PADDING_BYTES)))
            case Ping():
                self._network.send(peer, Pong(message.check_time, message.padding))
            case Pong():
                if self._leader is not None:
                    self._network.send(self._leader, PeerReached(peer, message.check_time))
            case MeasureLink():
                self._probe = LinkProbe(message, self._network, self.count_interface_bytes, now)
            case ProbeRequest():
                self._network.send(peer, ProbeReply(message.number, message.padding))
            case ProbeReply():
                if self._probe is not None:
                    self._probe.handle_reply(peer, message, now)
                    self._report_finished_probe(self._probe)
            case LeaderContact():
                self._handle_leader_contact(peer, message)
            case NotLeader():
                self._handle_not_leader(peer, message)
            case EncodedView():
                return self._accept_view(message) if message.epoch > self._epoch else None
            case CutCommitted():
                return self._accept_commit(message)
            case ShardsReleased():
                return self._accept_release(message)
            case Shutdown() if isinstance(self._identity, Member) and message.incarnation not in (
                None,
                self._identity.incarnation,
            ):
                pass
            case _:
                self._close()
                return message
        return None

    def _report_finished_probe(self, probe: LinkProbe) -> None:
        if probe.is_finished:
            self._probe, self._missed_rate_time = None, self._now
            self._missed_rate = probe.rate if probe.rate < probe.request.target_rate else inf
            if self._leader is not None:
                self._network.send(self._leader, LinkMeasured(probe.request.number, probe.rate))

    def _handle_leader_contact(self, peer: str, message: LeaderContact) -> None:
        if self._leader is not None and message.term < self._term:
            return
        is_new_leader = peer != self._leader or message.term != self._term
        self._leader, self._term, self._leader_time = peer, message.term, message.time
        self._coordinators = message.coordinators
        self._known_coordinators.update(message.coordinators)
        self._connected_coordinators.add(peer)
        self.last_contact_time = self._now
        self.is_commit_requested = message.requests_commit
        self.is_repair_stalled = message.is_repair_stalled
        self.is_probe_requested = message.requests_speed_probe
        self.lease_deadline = max(self.lease_deadline, message.lease_deadline)
        self.history_id = self.history_id or message.history_id
        old, new = self.position, message.position
        self.waiting_storage_bytes = message.waiting_storage_bytes
        self._effect_pause_number = message.effect_pause_number
        # The end of a pause can arrive before the view of the epoch that has ended it.
        self.are_effects_paused = bool(self._effect_pause_number or (new and new.epoch > self._epoch))
        if (
            old
            and new
            and (old.token, old.epoch) == (new.token, new.epoch)
            and new.cut_number > old.cut_number
        ):
            self.position = new
        self._unanswered_since = inf
        if is_new_leader or message.is_probe:
            self._send_heartbeat()
        if is_new_leader:
            self._send_commit_request()

    def _handle_not_leader(self, peer: str, message: NotLeader) -> None:
        # The sender's list may be outdated, so it only adds addresses.
        added = [address for address in message.coordinators if address not in self._coordinators]
        self._coordinators += tuple(added)
        self._known_coordinators.update(added)
        if peer == self._leader:
            self._leader = None
            self._search_leader()
        elif self._leader is None:
            for address in added:
                self._network.send(address, FindLeader())

    def _reserve_bindings(self, cut: Cut) -> None:
        sizes = {key: len(binding.value) if binding else 0 for key, binding in cut.bindings.items()}
        growth = sum(size - self._binding_sizes.get(key, 0) for key, size in sizes.items())
        if growth > 0 and self._binding_bytes + growth > MAX_BINDING_BYTES:
            largest = cut.bindings[max(sizes, key=sizes.__getitem__)]
            assert largest is not None
            raise CatalogFullError(
                f"the descriptions of the live arrays take {self._binding_bytes + growth} bytes, which "
                f"exceeds MAX_BINDING_BYTES={MAX_BINDING_BYTES}; the largest new one has "
                f"{len(largest.value)} bytes ({largest.label})"
            )
        self._binding_bytes += growth
        for key, size in sizes.items():
            self._binding_sizes[key] = size
            if not size:
                del self._binding_sizes[key]

    def _accept_view(self, message: EncodedView) -> View | None:
        view = decode_view(message)
        if isinstance(self._identity, DriverIdentity):
            if view.driver != self._identity.name:
                return None
            self._binding_sizes = {key: len(binding.value) for key, binding in view.catalog.bindings.items()}
            self._binding_bytes = sum(self._binding_sizes.values())
            self._effect_deadline = max(self._effect_deadline, self._now + message.fence.effect_seconds)
            self._writer_deadline = max(self._writer_deadline, self._now + message.fence.writer_seconds)
        else:
            index = view.members.index(self._identity) if self._identity in view.members else -1
            if index < 0:
                self.lease_deadline = -inf
            elif message.fan_out:
                for subtree in get_subtrees(len(view.members), index, message.fan_out):
                    self._network.send(view.members[subtree.start].address, message)
            self._former_shards = {
                number for number, shard in enumerate(view.shards) if index in shard.former_holders
            }
        # A node may have been given the port of a coordinator that was replaced.
        self._known_coordinators.difference_update(member.address for member in view.members)
        self._network.set_peers([member.address for member in view.members], self._coordinators)
        self.position = HistoryPosition(view.history_token, view.epoch, view.catalog.cut_number)
        self._epoch = view.epoch
        self._cut_number = view.catalog.cut_number
        self._suspects = []
        self._repaired_shards, self._lacks_only_lost_blocks = set(), False
        self._commit_requests.clear()
        self._send_heartbeat()  # The leader sends no further view until this one is confirmed.
        return view

    def _accept_commit(self, message: CutCommitted) -> CutCommitted | None:
        if not self._commit_requests or message != CutCommitted(self._epoch, self._cut_number + 1):
            return None
        self._cut_number = message.number
        self._commit_requests.popleft()
        self._send_commit_request()
        return message

    def _accept_release(self, message: ShardsReleased) -> ShardsReleased | None:
        shards = sorted(self._former_shards.intersection(message.shards))
        if message.epoch != self._epoch or not shards:
            return None
        self._former_shards.difference_update(shards)
        return ShardsReleased(message.epoch, shards)

    def _search_leader(self) -> None:
        for address in self._coordinators:
            if address != self._leader:
                self._network.send(address, FindLeader())

    def _send_heartbeat(self) -> None:
        if self._leader is None:
            return
        common = (self._epoch, self._term, self._leader_time, list(self._suspects), self._metrics, self._now)
        heartbeat: Heartbeat
        if isinstance(self._identity, DriverIdentity):
            heartbeat = DriverHeartbeat(
                *common,
                self.position,
                self._identity,
                self.has_uncommitted_work,
                self.pins_level,
                self.lacks_capacity,
                0 if self._has_uncommitted_effects else self._effect_pause_number,
            )
        else:
            shards = sorted(self._repaired_shards), sorted(self._former_shards)
            heartbeat = NodeHeartbeat(
                *common,
                self.position,
                self._identity,
                *shards,
                self._is_draining,
                self._lacks_only_lost_blocks,
                self._disk_error,
                self.history_id,
                self.disk_tokens,
            )
        self._network.send(self._leader, heartbeat)

    def _send_commit_request(self) -> None:
        self._commit_deadline = inf
        if self._commit_requests and self._leader is not None:
            bindings = filter(None, self._commit_requests[0].cut.bindings.values())
            send_seconds = sum(len(binding.value) for binding in bindings) // MIN_BYTES_PER_SECOND
            self._commit_deadline = self._now + COMMIT_RETRY_INTERVAL + send_seconds
            self._network.send(self._leader, self._commit_requests[0])

    def _close(self) -> None:
        self._is_closed = True
        self._leader = None
