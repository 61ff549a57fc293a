"""The leader's failure detector, and its decision on who belongs to the next epoch."""

from collections.abc import Callable
from math import inf

from reorder.coordinator.config import ClusterSettings
from reorder.coordinator.congestion import CongestionEstimator
from reorder.coordinator.driver_slot import DriverSlot
from reorder.coordinator.record import Record, StartEpoch
from reorder.coordinator.session import SUSPECT_TIMEOUT, Session, find_software_mismatch
from reorder.coordinator.suspicion import Link, SuspicionPolicy
from reorder.protocol.cluster import Member
from reorder.protocol.coordination import DriverHeartbeat, Heartbeat, NodeHeartbeat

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
        self, record: Record, settings: ClusterSettings, send_probe: Callable[[str], None], now: float
    ) -> None:
        self._record = record
        self._settings = settings
        self._send_probe = send_probe
        self._policy = SuspicionPolicy()
        self._congestion = CongestionEstimator(settings.failure_timeout)
        self._start_time = now
        self._has_probed_members = False
        self._scan_deadline = now
        self._debounce_deadlines: dict[tuple[float, float], tuple[float, float]] = {}
        self.sessions: dict[str, Session] = {}
        self.is_forming = True
        """No member has been heard, as in a first start or a restart of the whole cluster."""
        self._last_join_time = now
        self._member_ids: dict[str, str] = {}
        """Node id by address."""
        self._heard_times: dict[str, float] = {}
        """By the address of each member."""
        self._probed_addresses: set[str] = set()
        self._failures: dict[str, str] = {}
        """Cause by the address of a member."""
        self._candidates: dict[str, Member] = {}
        """Nodes that are not members in their present incarnation, by address."""
        self._reports: dict[tuple[str, str | None], None] = {}
        self._driver_slot = DriverSlot(record, settings, self.sessions, now)
        self.handle_epoch(now)

    def handle_epoch(self, now: float) -> None:
        """Take the members and the driver from the record."""
        self._member_ids = {member.address: member.node_id for member in self._record.members.values()}
        self._heard_times = {address: self._heard_times.get(address, now) for address in self._member_ids}
        self._failures = {peer: cause for peer, cause in self._failures.items() if peer in self._member_ids}
        self._probed_addresses.intersection_update(self._member_ids)
        self._reports = {}
        self._epoch_time = now
        for address, member in list(self._candidates.items()):
            if self.is_member(member):
                del self._candidates[address]
                self._mark_alive(address, now)
        # A process that failed while its epoch was being recorded has no session.
        if not self.is_forming:
            for address in self._member_ids:
                if address not in self.sessions:
                    self._probe_member(address)
        self._driver_slot.handle_epoch(now)

    def is_member(self, member: Member) -> bool:
        return self._record.members.get(member.node_id) == member

    def get_joining_ids(self) -> list[str]:
        return [member.node_id for member in self._candidates.values()]

    def get_silence(self, address: str, now: float) -> float:
        return now - self._heard_times[address]

    def handle_heartbeat(self, peer: str, heartbeat: Heartbeat, term: int, now: float) -> str | None:
        """Return the reason if the sender is rejected."""
        session = self.sessions.get(peer)
        if session is None:
            session = self.sessions[peer] = Session(heartbeat, now)
        session.record_heartbeat(heartbeat, term, now)
        rejection = None
        if isinstance(heartbeat, DriverHeartbeat):
            rejection = self._driver_slot.handle_heartbeat(peer, heartbeat, now)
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

    def handle_link_failure(self, peer: str, now: float) -> None:
        self._end_session(peer)
        self._driver_slot.mark_lost(peer, "its connection closed")
        if peer in self._probed_addresses:
            self._mark_failed(peer, "connection closed", now)
        elif peer in self._member_ids:
            self._probe_member(
                peer
            )  # A reset connection is dialled again, and a dead process refuses at once.

    def handle_detach(self, peer: str) -> None:
        self._end_session(peer)
        self._driver_slot.mark_lost(peer, "it closed")

    def check_timeouts(self, now: float) -> None:
        if now < self._scan_deadline:
            return
        self._scan_deadline = now + SCAN_INTERVAL
        if not self._has_probed_members and now - self._start_time >= PROBE_DELAY:
            self._has_probed_members = True
            for address in self._member_ids:
                if address not in self.sessions:
                    self._probe_member(address)
        self._congestion.update_timeout(now)
        timeout = self._congestion.timeout
        for address in [address for address, time in self._heard_times.items() if now - time > timeout]:
            self._mark_failed(address, f"silent for {timeout:.1f} s", now)
        self._driver_slot.check_timeout(now)
        for peer in [*self._candidates, *self._driver_slot.waiting_drivers]:
            if now - self.sessions[peer].heartbeat_time > timeout:
                self._end_session(peer)

    def plan_epoch(self, now: float) -> StartEpoch | None:
        """Return the next epoch if it is due. The caller must record it before calling again."""
        if self.is_forming:
            if not self._is_formed(now):
                return None
        elif not self._is_epoch_due(now):
            return None
        self._debounce_deadlines = {}
        if self.is_forming:
            self.is_forming = False
            self._failures = dict.fromkeys(self._member_ids, "absent after a restart of the cluster")
            if self._record.driver not in self.sessions:
                self._driver_slot.mark_lost(self._record.driver, "absent after a restart of the cluster")
        causes = self._choose_evictions(now)
        joined = self._choose_joiners(causes, now)
        for member in joined:
            causes.pop(member.node_id, None)
        self._policy.forget_peers(
            {self._record.members[node_id].address for node_id in causes}
            | {member.address for member in joined}
        )
        reasons = self._describe_changes(causes, joined) + self._driver_slot.plan_driver()
        if not reasons:
            return None
        return self._record.plan_epoch(
            "; ".join(reasons),
            self._driver_slot.planned_driver,
            self._settings.replica_count,
            list(causes),
            joined,
        )

    # Events

    def _handle_node_heartbeat(self, peer: str, member: Member, session: Session, now: float) -> str | None:
        if self.is_member(member):
            self._congestion.record_gap(peer, self.get_silence(peer, now), now)
            self._mark_alive(peer, now)
            if self.is_forming:
                self.is_forming = False
                self._debounce(JOIN_DEBOUNCE, now)
            return None
        name = f"node {member.node_id} at {member.address}"
        if mismatch := find_software_mismatch(member.software, self._settings.software):
            return f"{name} runs {mismatch[0]}, but the cluster runs {mismatch[1]}"
        if self._candidates.get(peer) != member:
            self._candidates[peer] = member
            session.start_time = self._last_join_time = now
        if peer in self._member_ids:
            self._mark_failed(peer, "another process has its address", now)
        incumbent = self._record.members.get(member.node_id)
        if incumbent is not None and incumbent.address not in self._failures:
            if incumbent.address in self.sessions and self.sessions[incumbent.address].has_outlived(session):
                return f"{name} has the node_id of the running node at {incumbent.address}"
            self._probe_member(incumbent.address)
        elif not self._policy.is_quarantined(member.node_id, now):
            self._debounce(JOIN_DEBOUNCE, now)
        return None

    def _handle_report(self, reporter: str, suspect: str | None, now: float) -> None:
        if (reporter, suspect) not in self._reports:
            self._reports[reporter, suspect] = None
            if suspect is not None and suspect in self._member_ids:
                self._probe_member(suspect)
            self._debounce(FAILURE_DEBOUNCE, now)

    def _end_session(self, peer: str) -> None:
        self.sessions.pop(peer, None)
        self._candidates.pop(peer, None)
        self._driver_slot.waiting_drivers.pop(peer, None)

    def _probe_member(self, address: str) -> None:
        if address not in self._probed_addresses:
            self._probed_addresses.add(address)
            self._send_probe(address)

    def _mark_alive(self, address: str, now: float) -> None:
        self._heard_times[address] = now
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
        is_needed = self._record.epoch > 0 and bool(self.sessions)
        return is_needed and now - self._last_join_time > self._settings.restart_timeout

    def _is_epoch_due(self, now: float) -> bool:
        if self._driver_slot.needs_epoch:
            return True
        if FAILURE_DEBOUNCE not in self._debounce_deadlines and (self._failures or self._reports):
            self._debounce(FAILURE_DEBOUNCE, now)
        may_join = not self._congestion.is_congested or now - self._epoch_time > self._congestion.timeout / 2
        if may_join and now >= self._debounce_deadlines.get(JOIN_DEBOUNCE, (inf, inf))[0]:
            return True
        return now >= self._debounce_deadlines.get(FAILURE_DEBOUNCE, (inf, inf))[0] and (
            bool(self._failures) or now >= self._policy.get_earliest_epoch_time()
        )

    def _get_suspect_timeout(self) -> float:
        return SUSPECT_TIMEOUT * self._congestion.timeout / self._settings.failure_timeout

    def _choose_evictions(self, now: float) -> dict[str, str]:
        """Return the cause by node id."""
        failures = dict(self._failures)
        for _, suspect in self._reports:
            if suspect in self._heard_times and self.get_silence(suspect, now) > self._get_suspect_timeout():
                failures.setdefault(suspect, "reported and silent")
        causes = {self._member_ids[address]: cause for address, cause in failures.items()}
        # A process that has exited or is silent explains the reports, so they count against no peer.
        if self._reports and not failures and not self._driver_slot.is_lost:
            peers = {*self._member_ids, self._driver_slot.get_responsive_driver(now)}
            links: list[Link] = [
                (reporter, suspect) for reporter, suspect in self._reports if suspect and suspect in peers
            ]
            for node_id in self._policy.choose_evictions(links, self._member_ids, now):
                causes[node_id] = "its links failed repeatedly"
        return causes

    def _choose_joiners(self, causes: dict[str, str], now: float) -> list[Member]:
        joined: dict[str, Member] = {}
        for address, member in self._candidates.items():
            if (
                now - self.sessions[address].heartbeat_time <= self._get_suspect_timeout()
                and not self._policy.is_quarantined(member.node_id, now)
                and (member.node_id not in self._record.members or member.node_id in causes)
                and (address not in self._member_ids or self._member_ids[address] in causes)
            ):
                joined.setdefault(member.node_id, member)
        return list(joined.values())

    def _describe_changes(self, causes: dict[str, str], joined: list[Member]) -> list[str]:
        members, names = self._record.members, self._member_ids
        reports = [
            f"{names.get(reporter, reporter)} "
            + (f"lost its link to {names.get(suspect, suspect)}" if suspect else "needs a new epoch")
            for reporter, suspect in self._reports
        ]
        subjects_by_verb = {
            "evicted": [f"{node_id} ({cause})" for node_id, cause in causes.items()],
            "restarted": [member.node_id for member in joined if member.node_id in members],
            "joined": [member.node_id for member in joined if member.node_id not in members],
            "reported:": [] if causes else reports,
        }
        return [f"{verb} {_list_names(subjects)}" for verb, subjects in subjects_by_verb.items() if subjects]
