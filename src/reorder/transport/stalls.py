"""Tells a network that delivers nothing from a peer that is busy or paused, by the kernel's TCP state.

The kernel of a busy peer acknowledges data until its receive window is full, and then answers window probes.
"""

import socket
import struct
from math import inf

POLL_SECONDS = 0.25
MIN_STALL_SECONDS = 1.5
"""A node finds another route to the leader before the default failure_timeout has it evicted."""
PEERS_PER_STALL_SECOND = 60
"""In a shuffle among hundreds of hosts, healthy connections are silent for seconds."""

_TCP_INFO = struct.Struct("3xB12xI4xI92xQ16xI80xI")
"""tcpi_probes, snd_mss, unacked, bytes_acked, notsent_bytes and snd_wnd of struct tcp_info."""
_UNKNOWN_WINDOW = b"\xff"
"""Kernels before 5.4 omit snd_wnd. A full window then counts as a stall, which costs only a search."""
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_FLUSH_ON_CLOSE = struct.pack("ii", 0, 0)


def get_stall_seconds(peer_count: int) -> float:
    return max(MIN_STALL_SECONDS, peer_count / PEERS_PER_STALL_SECOND)


def set_reset_on_close(tcp_socket: socket.socket, is_reset: bool) -> None:
    """A reset tells the other end to resume on a new connection, whereas a plain close ends the link."""
    tcp_socket.setsockopt(
        socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE if is_reset else _FLUSH_ON_CLOSE
    )


class StallDetector:
    """Watches the sending direction of one connection. Poll it about every POLL_SECONDS."""

    def __init__(self, tcp_socket: socket.socket) -> None:
        self._socket = tcp_socket
        self._acknowledged_bytes = -1
        self._progress_time = inf
        self.is_idle = True
        """At the last poll, the peer's kernel had acknowledged everything."""

    def is_stalled(self, now: float, stall_seconds: float) -> bool:
        """Return whether data, or probes at intervals of a second, went unanswered for stall_seconds."""
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        probe_count, segment_bytes, unacknowledged_count, acknowledged_bytes, unsent_bytes, window_bytes = (
            _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, _UNKNOWN_WINDOW))
        )
        self.is_idle = not (unacknowledged_count or unsent_bytes)
        if self.is_idle or window_bytes < min(segment_bytes, unsent_bytes or 1):
            self._progress_time = inf
        elif acknowledged_bytes != self._acknowledged_bytes or self._progress_time == inf:
            self._progress_time = now
        self._acknowledged_bytes = acknowledged_bytes
        return bool(now - self._progress_time >= stall_seconds or probe_count > stall_seconds + 1)
