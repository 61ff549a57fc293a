"""The leader's failure detector, and its decision on who belongs to the next epoch."""

from collections.abc import Callable
from itertools import chain
from math import inf

from reorder.consensus.replication import QUORUM_TIMEOUT
from reorder.coordinator.config import ClusterSettings
from reorder.coordinator.congestion import MAX_TIMEOUT_FACTOR, CongestionEstimator
from reorder.coordinator.driver_slot import DriverSlot
from reorder.coordinator.eviction_history import EvictionHistory
from reorder.coordinator.handover import Handover
from reorder.coordinator.leases import LeaseTable
from reorder.coordinator.level_pin import LevelPin
from reorder.coordinator.link_monitor import LinkMonitor
from reorder.coordinator.record import EpochPlan, Record, StartEpoch
from reorder.coordinator.repair import RepairTracker
from reorder.coordinator.session import CONFLICT_TIMEOUT, SUSPECT_TIMEOUT, PeerSession, find_software_mismatch
from reorder.protocol.cluster import Member
from reorder.protocol.coordination import DriverHeartbeat, Heartbeat, LinkMeasured, NodeHeartbeat, PeerReached
from reorder.protocol.network import Network

SCAN_INTERVAL = 0.1
PROBE_DELAY = 0.25
"""A new leader probes the members that have not found it after this time, which reveals the dead ones."""

FAILURE_DEBOUNCE = (0.015, 0.1)
JOIN_DEBOUNCE = (0.1, 1.0)
"""An epoch starts once events stop for the first time, and at most the second time after the first event."""


def _list_names(names: list[str]) -> str:
    return ", ".join(names[:4]) + (f" and {len(names) - 4} more" if len(names) > 4 else "")


class Membership:
    """Only the record is replicated. A new leader rebuilds the rest from heartbeats, with fresh timeouts."""

    def __init__(
        self,
        record: Record,
        settings: ClusterSettings,
        sessions: dict[str, PeerSession],
        handover: Handover,
        repair: RepairTracker,
        network: Network,
        send_probe: Callable[[str], None],
        now: float,
    ) -> None:
        self._record = record
        self._settings = settings
        self._send_probe = send_probe
        self._handover = handover
        self._repair = repair
        self._links = LinkMonitor(network, sessions, repair.has_copies_without)
        self._evictions = EvictionHistory()
        lease_factor = MAX_TIMEOUT_FACTOR if record.has_long_leases else 1
        lease_seconds = lease_factor * max(settings.failure_timeout, record.failure_timeout)
        # A deposed leader grants leases until it notices that it has no quorum.
        self.leases = LeaseTable(record, now + QUORUM_TIMEOUT + lease_seconds)
        self._level_pin = LevelPin(record, sessions)
        self._congestion = CongestionEstimator(settings.failure_timeout)
        self._start_time = now
        self._has_probed_members = False
        self._scan_deadline = now
        self._debounce_deadlines: dict[tuple[float, float], tuple[float, float]] = {}
        self._sessions = sessions
        self.is_forming = True
        """No member has been heard, as in a first start or a restart of the whole cluster."""
        self._last_join_time = now
        self._member_ids: dict[str, str] = {}
        """Node id by address."""
        self._heartbeat_times: dict[str, float] = {}
        """By the address of each member."""
        self._probed_addresses: set[str] = set()
        self._failures: dict[str, str] = {}
        """Cause by the address of a member."""
        self._candidates: dict[str, Member] = {}
        """Nodes that are not members in their present incarnation, by address."""
        self._verified_addresses: set[str] = set()
        """The candidates that have proved reachable."""
        self._probers: list[str] = []
        """The members that were responsive at the last scan."""
        self.driver_slot = DriverSlot(record, settings, self._sessions, now)
        self.handle_epoch(now)

    def handle_epoch(self, now: float) -> None:
        """Take the members and the driver from the record."""
        previous_addresses = self._member_ids.keys()
        self._member_ids = {member.address: member.node_id for member in self._record.members.values()}
        self._heartbeat_times = {
            address: self._heartbeat_times.get(address, now) for address in self._member_ids
        }
        self._failures = {peer: cause for peer, cause in self._failures.items() if peer in self._member_ids}
        self._probed_addresses.intersection_update(self._member_ids)
        departed_addresses = previous_addresses - self._member_ids.keys()
        self._links.handle_epoch(departed_addresses)
        self.leases.handle_departures(departed_addresses)
        self._epoch_time = now
        for address, member in list(self._candidates.items()):
            if self.is_member(member):
                self._remove_candidate(address)
                self._links.checker.cancel_checks([address])
                self._links.policy.counterparts.pop(member.node_id, None)
                self._mark_alive(address, now)
        # A process that failed while its epoch was being recorded has no session.
        if not self.is_forming:
            for address in self._member_ids:
                if address not in self._sessions:
                    self._probe_member(address)
        self.driver_slot.handle_epoch(now)

    def is_member(self, member: Member) -> bool:
        return self._record.members.get(member.node_id) == member

    @property
    def is_join_scheduled(self) -> bool:
        """Whether a verified candidate waits for its epoch, after which it can take the data of a drain."""
        return JOIN_DEBOUNCE in self._debounce_deadlines

    def get_joining_ids(self) -> list[str]:
        return [member.node_id for member in self._candidates.values()]

    def get_unreachable_ids(self) -> list[str]:
        addresses = self._links.unreachable_addresses
        return [member.node_id for address, member in self._candidates.items() if address in addresses]

    def get_heartbeat_age(self, address: str, now: float) -> float:
        return now - self._heartbeat_times[address]

    def handle_heartbeat(self, peer: str, heartbeat: Heartbeat, term: int, now: float) -> str | None:
        """Return the reason if the sender is rejected."""
        session = self._sessions.get(peer)
        if session is None:
            session = self._sessions[peer] = PeerSession(heartbeat, now)
        session.record_heartbeat(heartbeat, term, now)
        rejection = None
        if isinstance(heartbeat, DriverHeartbeat):
            rejection = self.driver_slot.handle_heartbeat(peer, heartbeat, now)
        elif isinstance(heartbeat, NodeHeartbeat):
            rejection = self._handle_node_heartbeat(peer, heartbeat.member, session, now)
        if rejection is not None:
            self._end_session(peer)
        elif heartbeat.epoch == self._record.epoch and (
            peer in self._member_ids or peer == self._record.driver
        ):
            for suspect in heartbeat.suspects:
                self._handle_report(peer, suspect, now)
        return rejection

    def grant_lease(self, peer: str, heartbeat: Heartbeat, now: float) -> float:
        """Return the deadline of the sender's lease on its own clock. An eviction for silence comes later."""
        if not (isinstance(heartbeat, NodeHeartbeat) and self.is_member(heartbeat.member)):
            return -inf
        seconds = self._congestion.timeout if self._record.has_long_leases else self._settings.failure_timeout
        if 0 < self._record.failure_timeout < self._settings.failure_timeout:  # The next leader uses that.
            seconds *= self._record.failure_timeout / self._settings.failure_timeout
        self.leases.extend_lease(peer, now + seconds)
        return heartbeat.send_time + seconds

    @property
    def needs_long_leases(self) -> bool:
        return self._congestion.is_congested and not self._record.has_long_leases

    def handle_link_failure(self, peer: str, now: float) -> None:
        self._end_session(peer)
        self.driver_slot.mark_lost(peer, "its connection closed")
        if peer in self._probed_addresses:
            self._mark_failed(peer, "connection closed", now)
            self.leases.handle_refusal(peer)
        elif peer in self._member_ids:
            self._probe_member(peer)  # This dials again, and a dead process refuses at once.

    def handle_peer_reached(self, peer: str, message: PeerReached, now: float) -> None:
        self._links.checker.handle_success(peer, message)
        if message.address in self._candidates:
            self._verify_candidate(self._candidates[message.address], now)

    def handle_link_result(self, peer: str, result: LinkMeasured, now: float) -> None:
        self._handover.link_health.handle_result(peer, result, now)
        if peer in self._candidates and self._candidates[peer].node_id not in self._record.members:
            self._verify_candidate(self._candidates[peer], now)

    def handle_detach(self, peer: str) -> None:
        self._end_session(peer)
        self.driver_slot.mark_lost(peer, "it closed")

    def check_timeouts(self, now: float) -> None:
        if now < self._scan_deadline:
            return
        self._scan_deadline = now + SCAN_INTERVAL
        if not self._has_probed_members and now - self._start_time >= PROBE_DELAY:
            self._has_probed_members = True
            for address in self._member_ids:
                if address not in self._sessions:
                    self._probe_member(address)
        self._congestion.update_timeout(now)
        timeout = self._congestion.timeout
        for address in [address for address, time in self._heartbeat_times.items() if now - time > timeout]:
            self._mark_failed(address, f"silent for {timeout:.1f} s", now)
        self.driver_slot.check_timeout(now)
        self._links.check_timeouts(self._member_ids, self._record.driver, self._get_suspect_timeout(), now)
        if self._candidates:
            self._update_probers(now)
        for peer in [*self._candidates, *self.driver_slot.waiting_drivers]:
            if now - self._sessions[peer].heartbeat_time > timeout:
                self._end_session(peer)

    def plan_epoch(self, now: float) -> StartEpoch | None:
        """Return the next epoch if it is due. The caller must record it before calling again."""
        if self.is_forming:
            if not self._is_formed(now):
                return None
            self.is_forming = False
            self._failures = dict.fromkeys(self._member_ids, "absent after a restart of the cluster")
            if self._record.driver not in self._sessions:
                self.driver_slot.mark_lost(self._record.driver, "absent after a restart of the cluster")
        elif not self._is_epoch_due(now):
            return self._plan_handover(now)
        self._debounce_deadlines = {}
        causes = self._choose_evictions(now)
        joined = self._choose_joiners(causes, now)
        for member in joined:
            causes.pop(member.node_id, None)
        self._links.policy.forget_peers({member.address for member in joined})
        reasons = self._describe_changes(causes, joined) + self.driver_slot.plan_driver()
        if not reasons:
            return None
        driver, replica_count = self.driver_slot.planned_driver, self._settings.replica_count
        self._evictions.record_epoch([self._record.members[node_id] for node_id in causes], joined, now)
        draining_ids = [] if causes else self._handover.demote_joiners(joined, now)
        plan = EpochPlan("; ".join(reasons), driver, replica_count, list(causes), joined, draining_ids)
        return self._complete_plan(plan)

    def _complete_plan(self, plan: EpochPlan) -> StartEpoch:
        plan.leaving_ids = frozenset(self._handover.leaving_ids)
        return self._record.plan_epoch(plan, self._settings.has_data_directory)

    def _plan_handover(self, now: float) -> StartEpoch | None:
        """Return an epoch that only moves shards, unless one for a failure or a join is imminent."""
        if self._debounce_deadlines:
            return None
        plan = EpochPlan("", self._record.driver, self._settings.replica_count)
        if shards := self._handover.check_shortages(now) or self._handover.plan_promotion(now):
            plan.reason, plan.reordered_shards = "changed the holders after a shortage of space", shards
        elif node_ids := self._handover.get_cancelled_ids(now):
            plan.reason = f"returned the shards of {_list_names(node_ids)}"
            plan.joined_members = [self._record.members[node_id] for node_id in node_ids]
        elif node_ids := self._handover.get_starting_ids(now):
            plan.reason, plan.draining_ids = f"draining {_list_names(node_ids)}", node_ids
        elif node_ids := self._handover.get_drained_ids(now):
            plan.reason, plan.removed_ids = f"drained {_list_names(node_ids)}", node_ids
            plan.is_drain_complete = True
        elif shards := self._handover.plan_rebalancing(now):
            plan.reason, plan.rebalanced_shards = "moved shards to the nodes that have joined", shards
        else:
            if not self._handover.is_drain_waiting:
                self._handover.effect_pause.end_request()
            return None
        return self._complete_plan(plan)

    # Events

    def _handle_node_heartbeat(
        self, peer: str, member: Member, session: PeerSession, now: float
    ) -> str | None:
        if self.is_member(member):
            self._congestion.record_gap(peer, self.get_heartbeat_age(peer, now), now)
            self._mark_alive(peer, now)
            if self.is_forming:
                self.is_forming = False
                self._debounce(JOIN_DEBOUNCE, now)
            return None
        if type(session.heartbeat) is NodeHeartbeat and self._handover.can_exit(session.heartbeat):
            self._remove_candidate(peer)
            return None
        name = f"node {member.node_id} at {member.address}"
        if mismatch := find_software_mismatch(member.software, self._settings.software):
            return f"{name} runs {mismatch[0]}, but the cluster runs {mismatch[1]}"
        if self._candidates.get(peer) != member:
            if not (member.has_data_directory or session.heartbeat.epoch) and self._is_data_persistent():
                return (
                    f"{name} has a temporary directory, and would delete its share of the arrays that this "
                    "cluster keeps across a stop; pass --data-directory"
                )
            self._remove_candidate(peer)
            if not self._candidates:
                self._update_probers(now)
            self._candidates[peer] = member
            session.start_time = self._last_join_time = now
        if peer in self._member_ids:
            self._mark_failed(peer, "another process has its address", now)
        incumbent = self._record.members.get(member.node_id)
        if incumbent is not None and incumbent.address not in self._failures:
            incumbent_session = self._sessions.get(incumbent.address)
            if incumbent_session is not None and incumbent_session.has_responded_after(
                session.start_time + CONFLICT_TIMEOUT
            ):
                return f"{name} has the node_id of the running node at {incumbent.address}"
            self._probe_member(incumbent.address)
        else:
            self._verify_candidate(member, now)
        return None

    def _is_data_persistent(self) -> bool:
        members = chain(self._record.members.values(), self._candidates.values())
        return self._settings.has_data_directory and any(member.has_data_directory for member in members)

    def _handle_report(self, reporter: str, suspect: str | None, now: float) -> None:
        if (reporter, suspect) not in self._links.reports:
            self._links.add_report(reporter, suspect, now)
            if suspect is not None and suspect in self._member_ids:
                self._probe_member(suspect)
            self._debounce(FAILURE_DEBOUNCE, now)

    def _end_session(self, peer: str) -> None:
        self._sessions.pop(peer, None)
        self._remove_candidate(peer)
        self.driver_slot.waiting_drivers.pop(peer, None)

    def _remove_candidate(self, address: str) -> None:
        if self._candidates.pop(address, None) is not None:
            self._verified_addresses.discard(address)
            self._links.forget_candidate(address)

    def _update_probers(self, now: float) -> None:
        self._probers = [
            address
            for address, time in self._heartbeat_times.items()
            if now - time <= self._get_suspect_timeout() and address not in self._failures
        ]

    def _verify_candidate(self, member: Member, now: float) -> None:
        """Schedule the join of member if it has proved reachable. A restarted member needs no proof."""
        if self._links.policy.is_quarantined(member.node_id, now) or self._would_change_level(member):
            return
        if member.address not in self._verified_addresses and not (
            self.is_forming or member.node_id in self._record.members
        ):
            # A node drops its old links when it gets the view without it, so the checks wait for that.
            if 0 < self._sessions[member.address].heartbeat.epoch < self._record.epoch:
                return
            driver = self.driver_slot.get_responsive_driver(now)
            if not self._links.verify_candidate(member, self._probers, driver, now):
                return
            if self._is_return_premature(member, now) and not self._handover.needs_candidate(member, now):
                return
        self._verified_addresses.add(member.address)
        self._debounce(JOIN_DEBOUNCE, now)

    def count_waiting_bytes(self, now: float) -> int:
        """Return the storage of the candidates that repeated evictions keep from joining."""
        return sum(
            member.memory_bytes + member.disk_bytes
            for member in self._candidates.values()
            if self._evictions.is_delayed(member.node_id, now)
        )

    def _is_return_premature(self, member: Member, now: float) -> bool:
        """Heartbeats queue behind array data on a slow link, and would do so again if member got shards."""
        if self._evictions.is_delayed(member.node_id, now):
            return True
        eviction = self._evictions.find_isolated_eviction(member)
        return eviction is not None and not self._handover.link_health.has_result(member, eviction.time, now)

    def _would_change_level(self, member: Member) -> bool:
        """A cluster takes any node if it has no live member, and a member that may have the only copies."""
        if member.node_id in self._record.members:
            absent_ids = {member.node_id, *(self._member_ids[address] for address in self._failures)}
            if member.dispatch_level == self._record.members[member.node_id].dispatch_level:
                return False
            if not self._repair.has_copies_without(absent_ids):
                return False
        has_members = not self.is_forming and len(self._record.members) > len(self._failures)
        return has_members and self._level_pin.excludes_node(member)

    def _probe_member(self, address: str) -> None:
        if address not in self._probed_addresses:
            self._probed_addresses.add(address)
            self._send_probe(address)

    def _mark_alive(self, address: str, now: float) -> None:
        self._heartbeat_times[address] = now
        self._probed_addresses.discard(address)
        self._failures.pop(address, None)

    def _mark_failed(self, address: str, cause: str, now: float) -> None:
        if address not in self._failures:
            self._failures[address] = cause
            self._debounce(FAILURE_DEBOUNCE, now)

    def _debounce(self, delays: tuple[float, float], now: float) -> None:
        _, limit = self._debounce_deadlines.get(delays, (inf, now + delays[1]))
        self._debounce_deadlines[delays] = (min(now + delays[0], limit), limit)

    # Decisions

    def _is_formed(self, now: float) -> bool:
        joining_ids = set(self.get_joining_ids())
        if len(joining_ids) >= self._settings.expected_node_count and joining_ids.issuperset(
            self._record.members
        ):
            return True
        timeout = self._settings.restart_timeout if self._record.epoch else self._settings.formation_timeout
        return bool(self._sessions) and now - self._last_join_time > timeout

    def _is_epoch_due(self, now: float) -> bool:
        if self.driver_slot.needs_epoch:
            return True
        has_failure = bool(self._failures or self._links.failed_checks)
        if FAILURE_DEBOUNCE not in self._debounce_deadlines and (has_failure or self._links.reports):
            self._debounce(FAILURE_DEBOUNCE, now)
        may_join = not self._congestion.is_congested or now - self._epoch_time > self._congestion.timeout / 2
        is_join_due = may_join and now >= self._debounce_deadlines.get(JOIN_DEBOUNCE, (inf, inf))[0]
        if is_join_due and (has_failure or self._handover.admit_join(now)):
            return True
        return now >= self._debounce_deadlines.get(FAILURE_DEBOUNCE, (inf, inf))[0] and (
            has_failure or now >= self._links.policy.get_earliest_epoch_time()
        )

    def _get_suspect_timeout(self) -> float:
        return SUSPECT_TIMEOUT * self._congestion.timeout / self._settings.failure_timeout

    def _choose_evictions(self, now: float) -> dict[str, str]:
        """Return the cause by node id."""
        failures = dict(self._failures)
        for _, suspect in self._links.reports:
            if (
                suspect in self._heartbeat_times
                and self.get_heartbeat_age(suspect, now) > self._get_suspect_timeout()
            ):
                failures.setdefault(suspect, "reported and silent")
        causes = {self._member_ids[address]: cause for address, cause in failures.items()}
        # A process that has exited or is silent explains the reports, so they count against no peer.
        self._links.policy.forget_peers(failures)
        if (
            (self._links.reports or self._links.failed_checks)
            and not failures
            and not self.driver_slot.is_lost
        ):
            driver = self.driver_slot.get_responsive_driver(now)
            crashing_addresses = self._handover.health.find_crashing_addresses(now)
            for node_id in self._links.choose_evictions(self._member_ids, crashing_addresses, driver, now):
                causes[node_id] = "its links fail"
        self._links.failed_checks = []
        return causes

    def _choose_joiners(self, causes: dict[str, str], now: float) -> list[Member]:
        joined: dict[str, Member] = {}
        for address, member in self._candidates.items():
            if (
                now - self._sessions[address].heartbeat_time <= self._get_suspect_timeout()
                and (address in self._verified_addresses or member.node_id in self._record.members)
                and (member.node_id not in self._record.members or member.node_id in causes)
                and (address not in self._member_ids or self._member_ids[address] in causes)
                and not self._would_change_level(member)
            ):
                joined.setdefault(member.node_id, member)
        return list(joined.values())

    def _describe_changes(self, causes: dict[str, str], joined: list[Member]) -> list[str]:
        members, names = self._record.members, self._member_ids
        reports = [
            f"{names.get(reporter, reporter)} "
            + (f"lost its link to {names.get(suspect, suspect)}" if suspect else "needs a new epoch")
            for reporter, suspect in self._links.reports
        ]
        subjects_by_verb = {
            "evicted": [f"{node_id} ({cause})" for node_id, cause in causes.items()],
            "restarted": [member.node_id for member in joined if member.node_id in members],
            "joined": [member.node_id for member in joined if member.node_id not in members],
            "reported:": [] if causes else reports,
        }
        return [f"{verb} {_list_names(subjects)}" for verb, subjects in subjects_by_verb.items() if subjects]
