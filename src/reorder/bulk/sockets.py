"""Options and kernel statistics of a data connection."""

import socket
import struct

UNSENT_BYTES = 1 << 20
"""A send blocks at this backlog in the kernel."""

_TCP_NOTSENT_LOWAT = 25
"""The socket module of conda's Python lacks this constant."""
_DELIVERY_RATE = struct.Struct("160xQ")
"""The field tcpi_delivery_rate of struct tcp_info."""


def configure_socket(connection: socket.socket, timeout: float) -> None:
    """Make each call block, and raise BlockingIOError after timeout seconds without a byte.

    socket.settimeout would add a poll to every call, and disable MSG_WAITALL.
    """
    connection.setblocking(True)
    interval = struct.pack("ll", *divmod(round(timeout * 1e6), 10**6))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, interval)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, interval)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 0)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, UNSENT_BYTES)


def get_delivery_rate(connection: socket.socket) -> int:
    """Return the bytes per second at which the network last delivered a burst of sent data."""
    statistics = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _DELIVERY_RATE.size)
    rate: int = _DELIVERY_RATE.unpack(statistics.ljust(_DELIVERY_RATE.size, b"\0"))[0]
    return rate
