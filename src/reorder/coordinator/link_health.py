"""Finds the hosts whose link is slow.

Open transfers only select the hosts to probe, because a hot key and the peers of a slow host have them too.
A link is slow if it fails a probe with several peers, while links between other hosts are much faster.
See journal/decisions/slow-links.md.
"""

import logging
from collections.abc import Mapping
from math import inf
from statistics import median_high, median_low
from typing import NamedTuple

from reorder.coordinator.health import (
    CHECK_INTERVAL,
    MAX_PROBED_COUNT,
    MIN_DELAY_SHARE,
    PROBE_INTERVAL,
    RECOVERED_FACTOR,
    REFERENCE_COUNT,
    SLOW_FACTOR,
)
from reorder.coordinator.record import Record
from reorder.coordinator.session import SUSPECT_TIMEOUT, PeerSession
from reorder.protocol.cluster import Member
from reorder.protocol.coordination import LinkMeasured, MeasureLink
from reorder.protocol.network import Network

logger = logging.getLogger(__name__)

MAX_REFERENCE_RATE = 125e6
"""In bytes per second. Above it, a probe measures the event loops of its two nodes, and not their links."""
SUSPECT_TRANSFER_FACTOR = 2
"""A host delays the job while it has open transfers with this many times the hosts of the median one."""
MIN_SUSPECT_SECONDS = 1.0
SUSPECT_PEER_COUNT = 3
"""One request names them all, because a round trip behind the data on a slow link can take many seconds."""
SUSPECT_PROBE_INTERVAL = 3.0
"""After a suspect has passed."""
REFERENCE_DELAY = 1.5
"""Other links are probed if a suspect has not passed by then, which is while its own probe still runs."""
REFERENCE_SECONDS = 30.0
"""For this long, a low reference rate lowers the target of the suspects."""
SUSPECT_RESULT_TIMEOUT = 20.0
RESULT_TIMEOUT = 5.0


class _HostLink:
    def __init__(self, member: Member) -> None:
        self.member = member
        """The node that probes the link."""
        self.is_slow = False
        self.delay_seconds = 0.0
        self.probe_time = -inf
        """When it may next be probed."""
        self.reference_time = inf
        """When other links must be probed for the comparison."""
        self.failed_rate: float | None = None
        self.reference_rates: list[float] = []
        self.success_time = -inf
        """When probes last showed that it is not slow."""
        self.candidate_time = -inf
        """When a node that is not a member last needed a result."""

    def record_success(self, interval: float, now: float) -> None:
        self.is_slow, self.failed_rate, self.delay_seconds = False, None, 0.0
        self.success_time, self.probe_time, self.reference_time = now, now + interval, inf


class _OpenProbe(NamedTuple):
    request: MeasureLink
    link: _HostLink
    is_reference: bool
    deadline: float


class LinkHealthMonitor:
    def __init__(self, record: Record, sessions: Mapping[str, PeerSession], network: Network) -> None:
        self._record = record
        self._sessions = sessions
        self._network = network
        self._links: dict[str, _HostLink] = {}
        """By host."""
        self._probes: dict[str, _OpenProbe] = {}
        """By the address of the node that runs each."""
        self._probe_count = 0
        self._check_time = -inf
        self._reference_rate, self._reference_deadline = MAX_REFERENCE_RATE, -inf
        self._transfer_counts: dict[str, float] = {}
        """By the host of each member."""
        self._responsive_members: dict[str, Member] = {}
        """One by host."""

    def get_slow_host_delays(self) -> dict[str, float]:
        """Return, for each host whose link is slow, for how long it has delayed the job."""
        return {host: link.delay_seconds for host, link in self._links.items() if link.is_slow}

    def has_result(self, candidate: Member, since: float, now: float) -> bool:
        """Return whether the link of a joining node is slow, or has passed after since. If not, probe it."""
        link = self._links.setdefault(candidate.host, _HostLink(candidate))
        if link.success_time > since and not link.is_slow:
            return True
        is_first_call = link.candidate_time < since
        link.member, link.candidate_time = candidate, now
        if not link.is_slow:
            link.probe_time = -inf
            if is_first_call:  # A probe from before the eviction may never be answered.
                self._probes = {
                    address: probe
                    for address, probe in self._probes.items()
                    if probe.link is not link and address != candidate.address
                }
                self._probe_link(link, now)
        return link.is_slow

    def handle_result(self, peer: str, result: LinkMeasured, now: float) -> None:
        if (probe := self._probes.get(peer)) is None or probe.request.number != result.number:
            return
        link = self._probes.pop(peer).link
        if probe.is_reference:
            link.reference_rates.append(min(result.rate, MAX_REFERENCE_RATE))
        elif result.rate >= probe.request.target_rate:
            if link.is_slow:
                logger.info("The link of host %s is fast again", link.member.host)
            link.record_success(SUSPECT_PROBE_INTERVAL, now)
        elif not link.is_slow:
            link.failed_rate = result.rate

    def check_hosts(self, now: float) -> None:
        if now < self._check_time:
            return
        seconds = CHECK_INTERVAL + min(now - self._check_time, CHECK_INTERVAL)
        self._check_time = now + CHECK_INTERVAL
        self._probes = {
            address: probe
            for address, probe in self._probes.items()
            if now < probe.deadline and address in self._sessions
        }
        self._read_heartbeats(now)
        self._record_delays(seconds)
        for link in self._links.values():
            if now >= link.reference_time:
                self._probe_references(link, now)
        probed_links = {probe.link for probe in self._probes.values()}
        due_links = []
        for host, link in list(self._links.items()):
            if link in probed_links or link.reference_time != inf:
                continue
            if link.failed_rate is not None:
                self._compare_rates(link, link.failed_rate, now)
            is_candidate = now - link.candidate_time <= RESULT_TIMEOUT
            is_member = host in self._transfer_counts
            if not (
                is_candidate or (is_member and (link.is_slow or link.delay_seconds or now < link.probe_time))
            ):
                del self._links[host]
            elif now >= link.probe_time and (
                link.is_slow
                or link.delay_seconds >= MIN_SUSPECT_SECONDS
                or link.candidate_time > link.success_time
            ):
                due_links.append(link)
        due_links.sort(key=lambda link: -self._transfer_counts.get(link.member.host, inf))
        for link in due_links[: max(0, MAX_PROBED_COUNT - len(probed_links))]:
            self._probe_link(link, now)

    def _read_heartbeats(self, now: float) -> None:
        counts: dict[str, float] = {}
        self._transfer_counts, self._responsive_members = counts, {}
        for member in self._record.members.values():
            session = self._sessions.get(member.address)
            count = session.heartbeat.metrics.get("transfer_host_count", 0.0) if session else 0.0
            counts[member.host] = max(count, counts.get(member.host, 0.0))
            if session and now - session.heartbeat_time < SUSPECT_TIMEOUT:
                self._responsive_members[member.host] = member

    def _record_delays(self, seconds: float) -> None:
        counts = self._transfer_counts
        min_count = max(1, SUSPECT_TRANSFER_FACTOR * median_low(counts.values() or [0]))
        for host, member in self._responsive_members.items():
            if host in self._links:
                self._links[host].member = member
            elif counts[host] >= min_count:
                self._links[host] = _HostLink(member)
        for host, link in self._links.items():
            share = (counts.get(host, 0) >= min_count) - MIN_DELAY_SHARE
            link.delay_seconds = max(0.0, link.delay_seconds + share * seconds)

    def _compare_rates(self, link: _HostLink, rate: float, now: float) -> None:
        reference_rate = median_high(link.reference_rates or [0.0])
        if link.reference_rates:
            self._reference_rate, self._reference_deadline = reference_rate, now + REFERENCE_SECONDS
        if SLOW_FACTOR * rate >= reference_rate:
            link.record_success(PROBE_INTERVAL, now)
        else:
            link.is_slow, link.failed_rate, link.probe_time = True, None, now + PROBE_INTERVAL
        logger.log(
            logging.WARNING if link.is_slow else logging.INFO,
            "The link of host %s carries %.1f MB/s, and those of other hosts at least %.0f MB/s",
            *(link.member.host, rate / 1e6, reference_rate / 1e6),
        )

    def _probe_link(self, link: _HostLink, now: float) -> None:
        if link.member.address in self._probes:
            return
        peers = self._select_peers(link)
        if link.is_slow:
            link.probe_time = now + PROBE_INTERVAL
            if peers:
                self._send_probe(
                    link,
                    link.member,
                    peers[:1],
                    median_high(link.reference_rates) / RECOVERED_FACTOR,
                    now + RESULT_TIMEOUT,
                )
        elif len(peers) < 2:  # No other link can be compared with it.
            link.record_success(SUSPECT_PROBE_INTERVAL, now)
        else:
            link.failed_rate, link.reference_rates, link.reference_time = None, [], now + REFERENCE_DELAY
            rate = self._reference_rate if now < self._reference_deadline else MAX_REFERENCE_RATE
            self._send_probe(
                link,
                link.member,
                peers[:SUSPECT_PEER_COUNT],
                rate / SLOW_FACTOR,
                now + SUSPECT_RESULT_TIMEOUT,
            )

    def _probe_references(self, link: _HostLink, now: float) -> None:
        link.reference_time = inf
        peers = [peer for peer in self._select_peers(link) if peer.address not in self._probes]
        for member, peer in list(zip(peers[::2], peers[1::2], strict=False))[:REFERENCE_COUNT]:
            self._send_probe(link, member, [peer], MAX_REFERENCE_RATE, now + RESULT_TIMEOUT)

    def _select_peers(self, link: _HostLink) -> list[Member]:
        """Return a node of each other host that has few open transfers, in an order that rotates."""
        counts = {host: count for host, count in self._transfer_counts.items() if host != link.member.host}
        max_count = median_high(counts.values() or [0])
        peers = [
            member
            for host, member in self._responsive_members.items()
            if counts.get(host, inf) <= max_count and not (host in self._links and self._links[host].is_slow)
        ]
        start = self._probe_count % max(1, len(peers))
        return peers[start:] + peers[:start]

    def _send_probe(
        self, link: _HostLink, member: Member, peers: list[Member], target_rate: float, deadline: float
    ) -> None:
        self._probe_count += 1
        request = MeasureLink(self._probe_count, [peer.address for peer in peers], target_rate)
        self._probes[member.address] = _OpenProbe(request, link, member is not link.member, deadline)
        self._network.send(member.address, request)
