"""Measures the rate of a node's link, by messages that its peers return.

The result is a lower bound. It includes the other traffic of the host, so a busy link does not appear slow.
"""

from collections import deque
from collections.abc import Callable

from reorder.protocol.coordination import MeasureLink, ProbeReply, ProbeRequest
from reorder.protocol.network import Network

MESSAGE_BYTES = 128 << 10
WINDOW_SECONDS = 0.25
"""The rate is that of the best window. The messages in flight take no longer, so heartbeats still pass."""
SECONDS_PER_PEER = 1.0
"""A distant peer needs many round trips to reach the rate of the link."""

InterfaceCounter = Callable[[], list[int]]
"""Returns the total bytes of each direction of each network interface of the host."""


class LinkProbe:
    """Tries the peers of request in turn, until it has reached the target rate.

    It does not finish without any reply, because a link that is broken needs an eviction and no demotion.
    """

    def __init__(
        self, request: MeasureLink, network: Network, count_interface_bytes: InterfaceCounter, now: float
    ) -> None:
        self.request = request
        self.rate = 0.0
        """In bytes per second."""
        self._has_reply = False
        self._network = network
        self._count_interface_bytes = count_interface_bytes
        self._peers = deque(request.addresses)
        self._begin_attempt(now)

    @property
    def is_finished(self) -> bool:
        return self.rate >= self.request.target_rate or (self._has_reply and not self._peers)

    def handle_reply(self, peer: str, reply: ProbeReply, now: float) -> None:
        if reply.number != self.request.number:
            return
        self._has_reply = True
        if not self._peers or peer != self._peers[0]:
            return
        self._outstanding_count -= 1
        self._reply_times.append(now)
        while self._reply_times[0] <= now - WINDOW_SECONDS:
            self._reply_times.popleft()
        reply_count = len(self._reply_times)
        self.rate = max(self.rate, reply_count * MESSAGE_BYTES / WINDOW_SECONDS)
        missing_count = self.request.target_rate * WINDOW_SECONDS / MESSAGE_BYTES - reply_count
        while self._outstanding_count < min(reply_count, missing_count):
            self._send_message()

    def handle_tick(self, now: float) -> None:
        if not self._peers or (seconds := now - self._start_time) < SECONDS_PER_PEER:
            return
        if len(byte_counts := self._count_interface_bytes()) == len(self._start_byte_counts):
            pairs = zip(self._start_byte_counts, byte_counts, strict=True)
            self.rate = max([self.rate, *((count - start_count) / seconds for start_count, count in pairs)])
        self._peers.popleft()
        if self._peers and not self.is_finished:
            self._begin_attempt(now)

    def _begin_attempt(self, now: float) -> None:
        self._start_time, self._start_byte_counts = now, self._count_interface_bytes()
        self._reply_times: deque[float] = deque()
        self._outstanding_count = 0
        self._send_message()

    def _send_message(self) -> None:
        self._outstanding_count += 1
        self._network.send(self._peers[0], ProbeRequest(self.request.number, bytes(MESSAGE_BYTES)))
