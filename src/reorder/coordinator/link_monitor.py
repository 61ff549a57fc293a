"""The leader's handling of links that fail although both of their ends send heartbeats.

The transport reports a link only after it has found no route through other members either.

1. A report costs one epoch, and starts a check of the link.
2. One end is evicted if the check fails, or if the link fails again after it has passed, unless that would
   remove the last complete copy of a shard.
3. A node joins only once the other ends of its failed links, or else any one member, have reached it.
"""

import logging
import zlib
from collections import Counter
from collections.abc import Collection, Mapping

from reorder.coordinator.reachability import LinkChecker
from reorder.coordinator.session import PeerSession
from reorder.coordinator.suspicion import EvictionCheck, PeerPair, SuspicionPolicy
from reorder.protocol.cluster import Member
from reorder.protocol.network import Network

logger = logging.getLogger(__name__)

MAX_DRIVER_CHECKS = 8
MAX_PROBERS = 4
"""Former counterparts that must reach a node before it joins again."""
PROBER_ROTATION_SECONDS = 1.0
"""Any other joining node is pinged by a further member after this time, in case the first one is at fault."""


class LinkMonitor:
    def __init__(
        self, network: Network, sessions: Mapping[str, PeerSession], can_evict: EvictionCheck
    ) -> None:
        self._sessions = sessions
        self.policy = SuspicionPolicy(can_evict)
        self.checker = LinkChecker(network, sessions)
        self.reports: dict[tuple[str, str | None], None] = {}
        """(reporter, suspect) of the current epoch."""
        self.unreachable_addresses: set[str] = set()
        """Of the joining nodes that have failed a check."""
        self._repeated_links: list[PeerPair] = []
        self.failed_checks: list[PeerPair] = []

    def handle_epoch(self, departed_peers: Collection[str]) -> None:
        self.reports, self._repeated_links = {}, []
        self.checker.cancel_checks(departed_peers)

    def add_report(self, reporter: str, suspect: str | None, now: float) -> None:
        self.reports[reporter, suspect] = None
        if suspect is not None:
            link = (reporter, suspect)
            if self.policy.has_failed_recently(link, now) and self.checker.has_passed(link):
                self._repeated_links.append(link)

    def check_timeouts(
        self, members: Collection[str], driver: str | None, timeout: float, now: float
    ) -> None:
        for sender, receiver in self.checker.collect_failures(timeout, now):
            if receiver in members:
                if sender in members or sender == driver:
                    self.failed_checks.append((sender, receiver))
            elif receiver not in self.unreachable_addresses:
                self.unreachable_addresses.add(receiver)
                logger.warning("The node at %s cannot join until %s can reach it", receiver, sender)

    def forget_candidate(self, address: str) -> None:
        self.unreachable_addresses.discard(address)
        self.checker.forget_receiver(address)

    def choose_evictions(
        self, node_ids: dict[str, str], crashing_addresses: set[str], driver: str | None, now: float
    ) -> list[str]:
        """Return the ids of the nodes to evict, for an epoch in which no process has exited or is silent."""
        links = [
            (reporter, suspect)
            for reporter, suspect in self.reports
            if suspect is not None and suspect in node_ids
        ]
        faulty_links = [link for link in self._repeated_links + self.failed_checks if link[1] in node_ids]
        # A report without a suspect can mean that the node has lost its link to the driver.
        driver_links = [(reporter, driver) for reporter, suspect in self.reports if driver and not suspect]
        self.policy.record_epoch(links + driver_links + faulty_links, now)
        if driver is not None:
            # Nobody can dial the driver, so its check shows whether a node accepts connections.
            ends = Counter(peer for link in links + driver_links for peer in link if peer in node_ids)
            links += [(driver, address) for address, _ in ends.most_common(MAX_DRIVER_CHECKS)]
        for link in links:
            self.checker.start_check(link, now)
        return self.policy.choose_evictions(faulty_links, node_ids, crashing_addresses, now)

    def verify_candidate(self, member: Member, probers: list[str], driver: str | None, now: float) -> bool:
        """Return whether member has proved reachable, and otherwise start the checks that it needs.

        probers are the addresses of the responsive members.
        """
        counterparts = self.policy.counterparts.get(member.node_id, [])[:MAX_PROBERS]
        required = [peer for peer in counterparts if peer in probers]
        if counterparts and driver is not None:
            required.append(driver)
        if not required:
            if not probers or self.checker.get_passed_senders(member.address):
                return True
            attempt = int((now - self._sessions[member.address].start_time) / PROBER_ROTATION_SECONDS)
            required = [probers[(zlib.crc32(member.address.encode()) + attempt) % len(probers)]]
        missing = [peer for peer in required if not self.checker.has_passed((peer, member.address))]
        for peer in missing:
            self.checker.start_check((peer, member.address), now)
        return not missing
