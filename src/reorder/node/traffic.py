"""Counts the bytes that cross between hosts, for the statistic bytes_transferred and for link probes."""

import psutil

from reorder.protocol.cluster import Member, View

MIN_REPORTED_BYTES = 1 << 14
"""A report is itself traffic, so a smaller count waits. Otherwise an idle cluster would report forever."""


def count_interface_bytes() -> list[int]:
    """See protocol.link_probe.InterfaceCounter."""
    counters = [counter for name, counter in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    return [count for counter in counters for count in (counter.bytes_sent, counter.bytes_recv)]


class TrafficCounter:
    """The driver has no host label. It counts as remote if the members are on more than one host."""

    def __init__(self, member: Member) -> None:
        self._host = member.host
        self._remote_peers: set[str | None] = set()
        self._byte_count = self.total_bytes = 0

    def handle_view(self, view: View) -> None:
        self._remote_peers = {member.address for member in view.members if member.host != self._host}
        if self._remote_peers:
            self._remote_peers.add(view.driver)

    def add_bytes(self, peer: str, byte_count: int) -> None:
        if peer in self._remote_peers:
            self._byte_count += byte_count
            self.total_bytes += byte_count

    def take_bytes(self) -> int:
        if self._byte_count < MIN_REPORTED_BYTES:
            return 0
        byte_count, self._byte_count = self._byte_count, 0
        return byte_count
