"""Raw TCP connections to the services of a peer, through the one port on which the peer listens."""

import asyncio
import socket
from collections.abc import Callable

from reorder.transport.address import parse_address

SERVICE_MARKER = b"\xfe"
"""Begins a service request. Neither a TLS record nor a frame length begins with it."""


class Router:
    """The accepting end of a service sends first, so nothing follows the request until it has the socket."""

    def __init__(self, get_timeout: Callable[[], float]) -> None:
        self.services: dict[str, Callable[[socket.socket], None]] = {}
        self._get_timeout = get_timeout

    async def open_socket(self, peer: str, service: str) -> socket.socket:
        """Return a connected non-blocking socket, or raise OSError."""
        loop = asyncio.get_running_loop()
        async with asyncio.timeout(self._get_timeout()):
            transport, _ = await loop.create_connection(_PausedProtocol, *parse_address(peer))
        connection: socket.socket = transport.get_extra_info("socket").dup()
        transport.abort()
        connection.setblocking(False)
        try:
            connection.send(SERVICE_MARKER + service.encode())
        except OSError:
            connection.close()
            raise
        return connection


class _PausedProtocol(asyncio.Protocol):
    """Nothing arrives before the service request has been sent."""
