"""Opens the socket of a data connection. The driver does not listen, so it dials on its reader's request."""

import asyncio
import secrets
import socket

from reorder.protocol.bulk import ConnectionRequest
from reorder.transport.address import is_listener
from reorder.transport.endpoint import Endpoint
from reorder.transport.route_search import Route

SERVICE_NAME = "bulk"


async def open_data_route(endpoint: Endpoint, peer: str, follows_failure: bool) -> Route:
    """Return a socket whose other end serves the leases of peer, or raise OSError."""
    if is_listener(peer):
        return await endpoint.router.open_route(peer, SERVICE_NAME)
    service = f"{SERVICE_NAME}-{secrets.token_hex(8)}"
    # One route search can open several sockets. If the driver has closed the first, its read is retried.
    sockets: asyncio.Queue[socket.socket] = asyncio.Queue()
    endpoint.router.services[service] = sockets.put_nowait
    try:
        endpoint.send(peer, ConnectionRequest(service, follows_failure))
        async with asyncio.timeout(endpoint.timeouts.silence_seconds):
            return Route(await sockets.get(), None)
    finally:
        del endpoint.router.services[service]
        while not sockets.empty():
            sockets.get_nowait().close()
