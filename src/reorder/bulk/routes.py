"""Decides when a data connection should give way to one on another route.

Silence alone does not end a connection early, because the owner may be reading from a slow disk. It starts a
probe, and the connection ends only if the router then has another route to the peer.
"""

import asyncio
import struct
from contextlib import suppress
from socket import IPPROTO_TCP, TCP_INFO

from reorder.transport.address import is_listener
from reorder.transport.route_search import Route
from reorder.transport.routing import PROBE_SERVICE, Router
from reorder.transport.stalls import POLL_SECONDS

_RECEIVE_AGE = struct.Struct("52xI")
"""The field tcpi_last_data_recv of struct tcp_info, in milliseconds."""


class RouteWatch:
    """Keeps a duplicate of the connection's socket, for the kernel's statistics.

    Only the driver can probe its own routes, which it does in a dial that follows a failure. Silence
    therefore ends a connection to it at once, unless it results from such a dial.
    """

    def __init__(self, router: Router, peer: str, route: Route, follows_failure: bool) -> None:
        self._ends_on_silence = not is_listener(peer) and router.has_relays and not follows_failure
        self._router = router
        self._peer = peer
        self._relay = route.relay
        self._socket = route.socket.dup()
        self._probe: asyncio.Task[None] | None = None
        self.is_unreachable = False
        """The connection is silent, and no route has carried the large packets of a probe since."""

    @property
    def is_outdated(self) -> bool:
        return self._relay != self._router.get_next_hop(self._peer)

    def is_broken(self, waited_seconds: float) -> bool:
        """Call this periodically while a chunk is outstanding, with the time that it has waited."""
        (age_milliseconds,) = _RECEIVE_AGE.unpack(
            self._socket.getsockopt(IPPROTO_TCP, TCP_INFO, _RECEIVE_AGE.size)
        )
        silent_seconds = min(waited_seconds, age_milliseconds / 1000)
        if silent_seconds < self._router.stall_seconds:
            self.cancel_probe()
        elif self._ends_on_silence:
            return True
        elif self._probe is None and self._router.can_reroute(self._peer):
            self.is_unreachable = True
            self._probe = self._router.start_task(self._probe_peer())
        return self.is_outdated and silent_seconds >= POLL_SECONDS

    def cancel_probe(self) -> None:
        self.is_unreachable = False
        if self._probe is not None:
            self._probe.cancel()
            self._probe = None

    def close(self) -> None:
        self.cancel_probe()
        self._socket.close()

    async def _probe_peer(self) -> None:
        with suppress(OSError):
            (await self._router.open_route(self._peer, PROBE_SERVICE, after_failure=True)).socket.close()
            self.is_unreachable = False
        await asyncio.sleep(self._router.stall_seconds)
        self._probe = None
