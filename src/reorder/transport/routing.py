"""Raw TCP connections to the services of a peer: direct, or through other members if the link is broken.

Each process knows only the next hop. A relay that cannot reach the target either runs the same search, so a
route can have any length. journal/decisions/link-relays.md has the reasons.
"""

import asyncio
import logging
import random
import socket
from collections.abc import Callable, Collection, Coroutine, Generator
from contextlib import suppress
from itertools import chain
from math import inf
from typing import Any

from reorder.transport.address import is_loopback_address
from reorder.transport.framing import ProtocolError
from reorder.transport.hops import (
    PROBE_BYTES,
    HopRequest,
    Status,
    close_on_error,
    open_hop,
    receive_request,
    send_status,
)
from reorder.transport.relay import forward_streams
from reorder.transport.route_search import STEPS_PER_STALL, Route, RouteSearch
from reorder.transport.stalls import get_stall_seconds
from reorder.transport.timeouts import LinkTimeouts

logger = logging.getLogger(__name__)

PROBE_SERVICE = "probe"
ANNOUNCEMENT_SERVICE = "announcement"
"""Tells the target to use the reverse of the request's path, which spares it a stall of its own."""
DIRECT_RETRY_SECONDS = 15.0
"""The interval at which the direct route to a relayed peer is probed."""
MAX_EXPLORATIONS = 32
"""Peers for which new relays are tried at the same time."""
EXPLORATION_BACKOFF_SECONDS = 30.0
"""After no relay has reached a peer, none is asked for this long. An absent coordinator stays a peer."""
MAX_PENDING_REQUESTS = 4096
"""Accepting one more connection closes the oldest that has not authenticated its request."""


class Router:
    def __init__(self, secret: bytes, get_timeouts: Callable[[], LinkTimeouts]) -> None:
        self.services: dict[str, Callable[[socket.socket], None]] = dict.fromkeys(
            (PROBE_SERVICE, ANNOUNCEMENT_SERVICE), socket.socket.close
        )
        """Each takes ownership of a non-blocking socket whose dialer has proved that it has the secret."""
        self.address: str | None = None
        """Of this process, if it listens."""
        self.stall_seconds = get_stall_seconds(0)
        self.has_relays = False
        self._secret = secret
        self._get_timeouts = get_timeouts
        self._targets: set[str] = set()
        self._relay_groups: tuple[list[str], ...] = ()
        """The members and then the coordinators, which relay only as a last resort."""
        self._next_hops: dict[str, str] = {}
        self._refusing_peers: set[str] = set()
        self._filtered_peers: set[str] = set()
        """Members that refused a connection and stayed members, so that a firewall may have refused it."""
        self._explored_peers: set[str] = set()
        self._backoff_deadlines: dict[str, float] = {}
        self._tasks: dict[asyncio.Task[None], str | None] = {}
        """Background tasks, with the peer whose departure ends each."""
        self._pending_requests: dict[asyncio.Task[None], None] = {}
        self._retried_peers: set[str] = set()

    def set_peers(self, members: Collection[str], coordinators: Collection[str]) -> None:
        """Use these addresses as relays, and relay only to them."""
        self.stall_seconds = get_stall_seconds(len(members))
        self._targets = targets = {*members, *coordinators}
        self._relay_groups = tuple(
            [address for address in group if not is_loopback_address(address)]
            for group in (members, coordinators)
        )
        self.has_relays = any(self._relay_groups)
        self._next_hops = {peer: hop for peer, hop in self._next_hops.items() if {peer, hop} <= targets}
        self._backoff_deadlines = {
            peer: time for peer, time in self._backoff_deadlines.items() if peer in targets
        }
        self._filtered_peers = (self._filtered_peers | self._refusing_peers).intersection(members)
        self._refusing_peers = set()
        for task, peer in self._tasks.items():
            if peer is not None and peer not in targets:
                task.cancel()

    def can_reroute(self, peer: str) -> bool:
        return self.has_relays and peer in self._targets and not self._is_backing_off(peer)

    def get_next_hop(self, peer: str) -> str | None:
        """Return the relay through which peer is reached, or None for a direct route."""
        return self._next_hops.get(peer)

    def needs_relay(self, peer: str) -> bool:
        """Return whether a direct connection to peer is expected to fail."""
        return peer in self._next_hops or (peer in self._filtered_peers and self.can_reroute(peer))

    def record_refusal(self, peer: str) -> None:
        self._refusing_peers.add(peer)

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    # Dialling

    async def open_route(
        self, peer: str, service: str, after_failure: bool = False, path: tuple[str, ...] = ()
    ) -> Route:
        """Return a connected non-blocking socket that passes no address of path, or raise OSError.

        Pass after_failure if a connection to peer has stalled. Each hop must then carry large packets.
        """
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        path = path if self.address is None else (*path, self.address)
        known_relay = hop if (hop := self._next_hops.get(peer)) not in path else None

        def open_attempt(relay: str | None, has_timeout: bool) -> Coroutine[Any, Any, socket.socket]:
            padding = bytes(PROBE_BYTES if after_failure or has_timeout or relay else 0)
            request = HopRequest(relay and peer, service, path, padding)
            # The timeout grows, because on an overloaded cluster every relay may be slow to answer.
            hop_timeout = self.stall_seconds + loop.time() - start_time if has_timeout else None
            return open_hop(relay or peer, request, self._secret, hop_timeout)

        relays = self._iterate_relays(peer, path)
        relay_delay = self.stall_seconds / (STEPS_PER_STALL if after_failure else 1)
        trusts_refusal = not self.needs_relay(peer)
        try:
            async with asyncio.timeout(self._get_timeouts().silence_seconds):
                search = RouteSearch(open_attempt, self.stall_seconds)
                route = await search.find_route(known_relay, relays, relay_delay, trusts_refusal)
        except OSError as error:
            if isinstance(error, ConnectionRefusedError):
                self.record_refusal(peer)
            elif len(path) <= 1:  # A search for another process has excluded that process as a relay.
                self._backoff_deadlines[peer] = loop.time() + EXPLORATION_BACKOFF_SECONDS
            raise
        finally:
            relays.close()
        if route.relay is not None and peer not in self._next_hops and self.address is not None:
            self.start_task(self._announce_route(peer), peer)
        if route.relay is not None or after_failure:
            self._set_next_hop(peer, route.relay)
        return route

    async def _announce_route(self, peer: str) -> None:
        with suppress(OSError):
            (await self.open_route(peer, ANNOUNCEMENT_SERVICE)).socket.close()

    def _iterate_relays(self, peer: str, path: tuple[str, ...]) -> Generator[str | None, None, None]:
        """Yield each relay to try, or None while there is none.

        One search per peer explores, and the others use its result. That bounds the work that an unreachable
        peer causes, although every relay searches too.
        """
        while peer in self._explored_peers or len(self._explored_peers) >= MAX_EXPLORATIONS:
            yield hop if (hop := self._next_hops.get(peer)) not in path else None
        if not self.can_reroute(peer):
            return
        self._explored_peers.add(peer)
        try:
            while True:
                groups = [random.Random().sample(group, len(group)) for group in self._relay_groups]
                candidates = dict.fromkeys(chain(self._next_hops.values(), *groups))
                while candidates:
                    # A concurrent search may have found a relay since the previous attempt.
                    known_relays = (hop for hop in self._next_hops.values() if hop in candidates)
                    address = next(chain(known_relays, candidates))
                    del candidates[address]
                    if address != peer and address not in path and address not in self._next_hops:
                        yield address
                yield from [None] * STEPS_PER_STALL
        finally:
            self._explored_peers.remove(peer)

    def _is_backing_off(self, peer: str) -> bool:
        return asyncio.get_running_loop().time() < self._backoff_deadlines.get(peer, -inf)

    def _set_next_hop(self, peer: str, relay: str | None) -> None:
        self._backoff_deadlines.pop(peer, None)
        if relay is None:
            self._filtered_peers.discard(peer)
            if self._next_hops.pop(peer, None) is not None:
                logger.info("The link to %s works again, and needs no relay", peer)
        elif self._next_hops.get(peer) != relay and {peer, relay} <= self._targets:
            level = logging.INFO if self.address is None else logging.WARNING  # A client's would be printed.
            logger.log(level, "The link to %s is broken; its traffic goes through %s", peer, relay)
            self._next_hops[peer] = relay
            if peer not in self._retried_peers:
                self._retried_peers.add(peer)
                self.start_task(self._retry_direct_route(peer))

    async def _retry_direct_route(self, peer: str) -> None:
        request = HopRequest(None, PROBE_SERVICE, padding=bytes(PROBE_BYTES))
        while peer in self._next_hops:
            await asyncio.sleep(DIRECT_RETRY_SECONDS)
            with suppress(OSError):
                (await open_hop(peer, request, self._secret, self.stall_seconds)).close()
                self._set_next_hop(peer, None)
        self._retried_peers.remove(peer)

    def start_task(self, coroutine: Coroutine[Any, Any, None], peer: str | None = None) -> asyncio.Task[None]:
        """Run coroutine until the router closes, or until peer leaves the cluster."""
        task = asyncio.get_running_loop().create_task(coroutine)
        self._tasks[task] = peer
        task.add_done_callback(self._tasks.pop)
        return task

    # Accepting

    def accept_socket(self, tcp_socket: socket.socket) -> None:
        """Take ownership of an accepted connection that has sent REQUEST_MARKER."""
        if len(self._pending_requests) >= MAX_PENDING_REQUESTS:
            oldest = next(iter(self._pending_requests))
            del self._pending_requests[oldest]
            oldest.cancel()
        tcp_socket.setblocking(False)
        task = self.start_task(self._serve_request(tcp_socket))
        self._pending_requests[task] = None
        task.add_done_callback(lambda _: self._pending_requests.pop(task, None))

    async def _serve_request(self, tcp_socket: socket.socket) -> None:
        try:
            with close_on_error(tcp_socket):
                async with asyncio.timeout(self._get_timeouts().accept_seconds):
                    request = await receive_request(tcp_socket, self._secret)
                if request.target is None and request.service in self.services:
                    if request.service == ANNOUNCEMENT_SERVICE and len(request.path) > 1:
                        self._set_next_hop(request.path[0], request.path[-1])
                    await send_status(tcp_socket, Status.CONNECTED)
                    self.services[request.service](tcp_socket)
                elif request.target is not None and request.target in self._targets:
                    self.start_task(self._relay_request(tcp_socket, request.target, request), request.target)
                else:
                    await send_status(tcp_socket, Status.UNREACHABLE)
                    tcp_socket.close()
        except ProtocolError as error:
            logger.warning("Refusing a request for a route: %s", error)
        except OSError:
            pass  # A dialer abandons the attempts that lose its race.

    async def _relay_request(self, upstream: socket.socket, target: str, request: HopRequest) -> None:
        with upstream, suppress(OSError):
            try:
                route = await self._open_route_for(upstream, target, request)
            except OSError as error:
                is_refused = isinstance(error, ConnectionRefusedError)
                await send_status(upstream, Status.REFUSED if is_refused else Status.UNREACHABLE)
                return
            if route.relay is not None and (task := asyncio.current_task()) is not None:
                self._tasks[task] = route.relay  # If it is paused, only its eviction shows that.
            with route.socket:
                await send_status(upstream, Status.CONNECTED)
                await forward_streams((upstream, route.socket), lambda: self.stall_seconds)

    async def _open_route_for(self, upstream: socket.socket, target: str, request: HopRequest) -> Route:
        """The dialer sends nothing before the status, so a readable socket means that it has given up."""
        loop = asyncio.get_running_loop()
        async with asyncio.timeout(None) as timeout:

            def abandon_search() -> None:
                loop.remove_reader(upstream)
                timeout.reschedule(0)

            loop.add_reader(upstream, abandon_search)
            try:
                return await self.open_route(target, request.service, True, request.path)
            finally:
                loop.remove_reader(upstream)
