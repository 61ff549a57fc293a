"""Checks of links: the leader has one process ping another.

A report says only that a connection failed in the past, perhaps during a partition that has healed since. A
check says whether the link works now.
"""

from collections.abc import Collection, Mapping
from math import inf

from reorder.coordinator.session import PeerSession
from reorder.coordinator.suspicion import PeerPair
from reorder.protocol.coordination import HEARTBEAT_INTERVAL, CheckPeer, PeerReached
from reorder.protocol.network import Network


class LinkChecker:
    def __init__(self, network: Network, sessions: Mapping[str, PeerSession]) -> None:
        self._network = network
        self._sessions = sessions
        self._start_times: dict[PeerPair, float] = {}
        """Of the pending checks."""
        self._send_times: dict[PeerPair, float] = {}
        self._passed_senders: dict[str, set[str]] = {}
        """By receiver."""

    def has_passed(self, link: PeerPair) -> bool:
        """Return whether the last check of link has succeeded."""
        return link[0] in self.get_passed_senders(link[1])

    def get_passed_senders(self, receiver: str) -> Collection[str]:
        return self._passed_senders.get(receiver, ())

    def start_check(self, link: PeerPair, now: float) -> None:
        if link not in self._start_times:
            self._passed_senders.get(link[1], set()).discard(link[0])
            self._start_times[link] = now
            self._send_request(link, now)

    def handle_success(self, sender: str, message: PeerReached) -> None:
        link = (sender, message.address)
        if self._start_times.get(link) == message.check_time:
            self._end_check(link)
            self._passed_senders.setdefault(message.address, set()).add(sender)

    def forget_receiver(self, receiver: str) -> None:
        self._passed_senders.pop(receiver, None)

    def cancel_checks(self, peers: Collection[str]) -> None:
        for link in [link for link in self._start_times if link[0] in peers or link[1] in peers]:
            self._end_check(link)
        for peer in peers:
            self.forget_receiver(peer)

    def collect_failures(self, timeout: float, now: float) -> list[PeerPair]:
        """Repeat the pending requests, and end and return the checks that have failed.

        Both ends must have answered the leader after the timeout, so that a pause does not fail a check.
        """
        failures = []
        for link, start_time in list(self._start_times.items()):
            sessions = [self._sessions[peer] for peer in link if peer in self._sessions]
            if len(sessions) < len(link):
                self._end_check(link)
            elif all(session.has_responded_after(start_time + timeout) for session in sessions):
                self._end_check(link)
                failures.append(link)
            elif now - self._send_times.get(link, -inf) >= HEARTBEAT_INTERVAL:
                self._send_request(link, now)
        return failures

    def _send_request(self, link: PeerPair, now: float) -> None:
        if link[0] in self._sessions:
            self._send_times[link] = now
            self._network.send(link[0], CheckPeer(link[1], self._start_times[link]))

    def _end_check(self, link: PeerPair) -> None:
        del self._start_times[link]
        self._send_times.pop(link, None)
