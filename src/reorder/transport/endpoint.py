"""The production implementation of protocol.network.Network.

All state about one peer is a link. It sends on one connection at a time, and has a second one, for receiving
only, if both ends dialled at once. If a connection is reset or times out, the link dials again and
resumes. It fails if that is refused or times out, or if either end closes a connection or exits.

While a connection or a dial is stalled, the router searches for another route, and the link resumes on that.
"""

import asyncio
import logging
import secrets
import socket
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial
from itertools import count
from typing import Any

import msgspec
from msgspec import Struct

from reorder.transport.address import format_address, is_listener, parse_address
from reorder.transport.connection import Connection
from reorder.transport.credentials import Credentials
from reorder.transport.dialing import DialQueue
from reorder.transport.framing import ProtocolError, allocate_receive_buffer, make_frame
from reorder.transport.link import LinkIdentity, PeerLink
from reorder.transport.route_search import Route, is_silence
from reorder.transport.routing import Router
from reorder.transport.runtime import raise_descriptor_limit
from reorder.transport.stall_monitor import StallMonitor
from reorder.transport.timeouts import DEFAULT_TIMEOUTS, MANY_LINKS_COUNT, MANY_LINKS_TIMEOUTS

logger = logging.getLogger(__name__)

MAX_PENDING_HANDSHAKES = 4096
"""Accepting one more connection closes the oldest that has not completed its handshake."""

LINK_SERVICE = "link"

REDIAL_DELAY_SECONDS = 0.5
"""After a dial that found no route, as when address resolution timed out."""

_DECODE_ERRORS = (msgspec.DecodeError, ValueError, RecursionError, OverflowError)


class _Greeting(Struct, frozen=True, array_like=True):
    """First frame in each direction after authentication."""

    identity: LinkIdentity
    resumed_identity: LinkIdentity | None
    """The receiver's end, if the sender has used this link before. No new link may start."""
    is_relayed: bool


class Endpoint:
    """Sends and receives messages of message_type, a union of tagged Structs.

    Call the methods on the loop's thread. They never block, never raise for a dead peer, and never run a
    callback before they return. A memoryview in a received message is valid only during on_message.

    on_link_failure(peer) runs once when messages to or from peer may have been lost. Whatever was queued for
    peer until then is dropped, and the next send dials again. An endpoint that does not listen needs a name
    without a colon. force_tls encrypts loopback connections too, and must be equal at both ends.
    on_bytes_sent(peer, byte_count) is told of each write, after encryption. on_receive_progress(peer) runs
    repeatedly while a large message arrives.
    """

    def __init__(
        self,
        credentials: Credentials,
        message_type: Any,
        on_message: Callable[[str, Any], None],
        on_link_failure: Callable[[str], None],
        name: str | None = None,
        *,
        force_tls: bool = False,
        on_bytes_sent: Callable[[str, int], None] | None = None,
        on_receive_progress: Callable[[str], None] = lambda peer: None,
    ) -> None:
        if name is not None and (not name or is_listener(name)):
            raise ValueError(f"name={name!r} must be non-empty and contain no colon, which marks an address")
        self.name = name
        self.credentials = credentials
        self.force_tls = force_tls
        self.timeouts = DEFAULT_TIMEOUTS
        self.router = Router(credentials.secret, lambda: self.timeouts)
        self.router.services[LINK_SERVICE] = self._accept_routed_socket
        self._stall_monitor = StallMonitor(self.router, self._handle_stall)
        self.plaintext_buffer = allocate_receive_buffer()
        self.ciphertext_buffer = allocate_receive_buffer()
        self._decode_batch = msgspec.msgpack.Decoder(list[message_type]).decode
        self._on_message = on_message
        self._on_link_failure = on_link_failure
        self._on_bytes_sent = on_bytes_sent
        self._on_receive_progress = on_receive_progress
        self._dial_queue = DialQueue(self._start_connecting)
        self._id = secrets.randbits(63)
        self._link_numbers = count()
        self._links: dict[str, PeerLink] = {}
        self._link_by_connection: dict[Connection, PeerLink] = {}
        self._pending_handshakes: dict[Connection, None] = {}
        self._unflushed_links: dict[PeerLink, None] = {}
        self._server: asyncio.Server | None = None
        self._is_closed = False

    async def listen(self, bind_host: str, port: int, advertised_host: str) -> str:
        """Accept connections on port, or on a free port if it is 0. Return the endpoint's new name."""
        family = socket.AF_INET6 if ":" in bind_host else socket.AF_INET
        listener = socket.create_server((bind_host, port), family=family, backlog=MAX_PENDING_HANDSHAKES)
        self.name = self.router.address = format_address(advertised_host, listener.getsockname()[1])
        self._server = await asyncio.get_running_loop().create_server(
            self._accept_connection, sock=listener, backlog=MAX_PENDING_HANDSHAKES
        )
        return self.name

    def send(self, peer: str, message: Struct) -> None:
        """Queue message. Everything queued for peer in one loop iteration becomes one write."""
        link = self._links.get(peer) or self._open_link(peer)
        link.stream.append_message(message)
        if link not in self._unflushed_links:
            self._schedule_flush(link)

    def flush_messages(self) -> None:
        """Write what is queued now, for a caller that will not return to the event loop soon."""
        self._flush_links()

    def set_peers(self, members: Collection[str], coordinators: Collection[str]) -> None:
        """Relay to these addresses on request, and use them as relays."""
        self.expect_peers(len(members))
        self.router.set_peers(members, coordinators)

    def expect_peers(self, peer_count: int) -> None:
        """From MANY_LINKS_COUNT on, permanently raise the timeouts and the descriptor limit."""
        if peer_count >= MANY_LINKS_COUNT and self.timeouts is not MANY_LINKS_TIMEOUTS:
            raise_descriptor_limit()  # Not earlier, because this process may be the user's.
            self.timeouts = MANY_LINKS_TIMEOUTS
            for connection in (*self._link_by_connection, *self._pending_handshakes):
                connection.apply_timeouts()

    def disconnect(self, peer: str) -> None:
        """Drop the link and what is queued on it. Only the peer is told of a link failure."""
        if link := self._links.get(peer):
            self._end_link(link, Connection.abort)

    def close(self) -> None:
        """Stop permanently. Messages that send queued on an established link are still written."""
        self._is_closed = True
        self.router.close()
        if self._server is not None:
            self._server.close()
        for connection in list(self._pending_handshakes):
            connection.abort()
        for link in list(self._links.values()):
            link.write_new_frames()
            self._end_link(link, Connection.close)

    # Sending

    def _schedule_flush(self, link: PeerLink) -> None:
        if not self._unflushed_links:
            asyncio.get_running_loop().call_soon(self._flush_links)
        self._unflushed_links[link] = None

    def _flush_links(self) -> None:
        links, self._unflushed_links = self._unflushed_links, {}
        self._stall_monitor.watch_links(links)
        for link in links:
            link.write_new_frames()

    # Life cycle of a link

    def _open_link(self, peer: str) -> PeerLink:
        if self.name is None:
            raise RuntimeError("an Endpoint without a name must listen before it sends")
        if is_listener(peer):
            parse_address(peer)
        link = PeerLink(peer, next(self._link_numbers), self._on_bytes_sent)
        if self._is_closed:
            link.is_open = False
            return link
        self._add_link(link)
        if is_listener(peer) and self._server is not None:  # The peer may dial first.
            self._dial_queue.add_link(link)
        else:
            self._start_connecting(link)
        return link

    def _add_link(self, link: PeerLink) -> None:
        self._links[link.peer] = link
        self.expect_peers(len(self._links))

    def _start_connecting(
        self, link: PeerLink, wait_seconds: float = DEFAULT_TIMEOUTS.resume_seconds
    ) -> None:
        """wait_seconds is for a peer that does not listen to resume the link."""
        loop, router = asyncio.get_running_loop(), self.router
        link.dial_time = loop.time()
        self._stall_monitor.watch_links([link])
        if router.needs_relay(link.peer) or (link.peer_identity and router.can_reroute(link.peer)):
            self._start_reroute(link)
        else:
            link.connect_task = loop.create_task(self._connect_link(link, wait_seconds))

    async def _connect_link(self, link: PeerLink, wait_seconds: float) -> None:
        """Dial the peer, or wait for it to dial if it does not listen. A connection from it cancels this."""
        is_resuming = link.peer_identity is not None
        if not is_listener(link.peer):
            await asyncio.sleep(wait_seconds if is_resuming else 0)
            link.connect_task = None
            self._fail_link(link, None)
            return
        error = await self._dial_peer(link, is_resuming)
        link.connect_task = None
        if isinstance(error, ConnectionRefusedError):
            self.router.record_refusal(link.peer)
            self._fail_dial(link, error)
        elif error is not None and (link.reroute_task or self.router.can_reroute(link.peer)):
            self._start_reroute(link)
        elif error is not None:
            self._fail_dial(link, error)

    def _fail_dial(self, link: PeerLink, error: Exception) -> None:
        is_resuming = link.peer_identity is not None
        is_down = isinstance(error, ConnectionRefusedError) and not is_resuming
        self._fail_link(
            link,
            None if is_down else f"{'resuming' if is_resuming else 'the first dial'} failed with {error!r}",
        )

    async def _dial_peer(self, link: PeerLink, is_resuming: bool) -> Exception | None:
        """Return the last error if no connection was made. Only silence and a missing route are retried."""

        def make_connection() -> Connection:
            connection = Connection(self, is_dialer=True)
            if link.is_open and link.sender is None:
                self._attach_connection(link, connection)
            else:
                connection.abort()
            return connection

        def get_remaining_seconds() -> float:
            timeout = self.timeouts.resume_seconds if is_resuming else self.timeouts.silence_seconds
            return start_time + timeout - loop.time()

        loop = asyncio.get_running_loop()
        start_time = loop.time()
        while True:
            try:
                # A new attempt resets the kernel's exponential backoff.
                async with asyncio.timeout(min(get_remaining_seconds(), DEFAULT_TIMEOUTS.silence_seconds)):
                    await loop.create_connection(make_connection, *parse_address(link.peer))
                return None
            except (OSError, UnicodeError) as error:
                if not is_silence(error) or get_remaining_seconds() <= REDIAL_DELAY_SECONDS:
                    return error
            await asyncio.sleep(REDIAL_DELAY_SECONDS)

    def _stop_connecting(self, link: PeerLink) -> None:
        self._dial_queue.remove_link(link)
        link.cancel_reroute()
        if link.connect_task is not None:
            link.connect_task.cancel()
            link.connect_task = None

    def _accept_connection(self, is_routed: bool = False) -> Connection:
        if len(self._pending_handshakes) >= MAX_PENDING_HANDSHAKES:
            oldest = next(iter(self._pending_handshakes))
            del self._pending_handshakes[oldest]
            oldest.refuse_peer(f"MAX_PENDING_HANDSHAKES={MAX_PENDING_HANDSHAKES} was reached")
        connection = Connection(self, is_dialer=False, is_routed=is_routed)
        self._pending_handshakes[connection] = None
        return connection

    def _attach_connection(self, link: PeerLink, connection: Connection) -> None:
        link.connections[connection] = False
        self._link_by_connection[connection] = link

    def _detach_connection(self, link: PeerLink, connection: Connection) -> None:
        del link.connections[connection], self._link_by_connection[connection]

    def _end_link(self, link: PeerLink, close_connection: Callable[[Connection], None]) -> None:
        del self._links[link.peer]
        link.is_open = False
        link.sender = None
        self._stop_connecting(link)
        for connection in list(link.connections):
            self._detach_connection(link, connection)
            close_connection(connection)

    def _fail_link(self, link: PeerLink, reason: str | None) -> None:
        """reason is logged. It is None for a peer that is absent, and may be tried again and again."""
        if not link.is_open:
            return
        if reason is not None:
            _log_link_event(link, f"failed: {reason}")
        self._end_link(link, Connection.abort)
        try:
            self._on_link_failure(link.peer)
        except Exception as error:
            asyncio.get_running_loop().call_exception_handler(
                {"message": f"on_link_failure raised for peer={link.peer}", "exception": error}
            )

    # Rerouting

    def _handle_stall(self, link: PeerLink) -> None:
        if self.router.can_reroute(link.peer):
            self._start_reroute(link)
        elif not is_listener(link.peer) and (sender := link.get_greeted_sender()) is not None:
            self._reset_sender(link, sender)  # Only the peer can dial.

    def _reset_sender(self, link: PeerLink, sender: Connection) -> None:
        link.sender = None
        self._detach_connection(link, sender)
        sender.reset()
        self._start_connecting(link, self.timeouts.silence_seconds)

    def _start_reroute(self, link: PeerLink) -> None:
        if link.reroute_task is None:
            link.reroute_task = asyncio.get_running_loop().create_task(self._reroute_link(link))

    async def _reroute_link(self, link: PeerLink) -> None:
        try:
            route = await self.router.open_route(link.peer, LINK_SERVICE, after_failure=True)
        except OSError as error:
            link.reroute_task = None
            is_waiting = link.sender or link.connect_task or not all(link.connections.values())
            # A direct connection or dial that is still open has a timeout of its own.
            if (
                isinstance(error, ConnectionRefusedError)
                or not is_waiting
                or (link.sender and link.sender.is_relayed)
            ):
                self._fail_dial(link, error)
            return
        is_stalled, link.reroute_task = self._stall_monitor.is_stalled(link), None
        if is_stalled:
            await self._replace_sender(link, route)
        else:
            route.socket.close()

    async def _replace_sender(self, link: PeerLink, route: Route) -> None:
        loop = asyncio.get_running_loop()
        self._stop_connecting(link)
        for other in [other for other, is_greeted in link.connections.items() if not is_greeted]:
            if other is not link.sender:
                self._detach_connection(link, other)
                other.reset()
        link.replaced_connection = link.sender or link.replaced_connection
        link.sender, link.dial_time = None, loop.time()
        connection = Connection(self, is_dialer=True, is_routed=True)
        connection.relay, connection.is_relayed = route.relay, route.relay is not None
        self._attach_connection(link, connection)
        await loop.create_connection(lambda: connection, sock=route.socket)

    def _reset_replaced_connection(self, link: PeerLink) -> None:
        replaced, link.replaced_connection = link.replaced_connection, None
        if replaced is not None and replaced in link.connections and replaced is not link.sender:
            self._detach_connection(link, replaced)
            replaced.reset()

    def _accept_routed_socket(self, tcp_socket: socket.socket) -> None:
        async def accept_socket() -> None:
            with suppress(OSError):
                await loop.connect_accepted_socket(partial(self._accept_connection, True), tcp_socket)

        loop = asyncio.get_running_loop()
        self.router.start_task(accept_socket())

    # Events of a connection

    def handle_authenticated(self, connection: Connection) -> None:
        connection.set_frame_handler(partial(self._handle_greeting, connection))
        if connection.is_dialer:
            self._send_greeting(self._link_by_connection[connection], connection, is_sender=True)

    def handle_receive_progress(self, connection: Connection) -> None:
        if (link := self._link_by_connection.get(connection)) is not None:
            self._on_receive_progress(link.peer)

    def handle_closed(self, connection: Connection, error: Exception | None) -> None:
        self._pending_handshakes.pop(connection, None)
        if (link := self._link_by_connection.get(connection)) is None:
            return
        is_superseded = link.sender not in (None, connection) or connection is link.replaced_connection
        if not link.connections[connection] and is_superseded:
            self._detach_connection(link, connection)
        elif not link.connections[connection]:
            self._fail_link(link, f"the handshake ended with {error or 'a close'!r}")
        elif error is None:
            self._fail_link(link, "the connection was closed")
        elif connection is not link.sender:
            self._detach_connection(link, connection)
        elif link.drop_sender(asyncio.get_running_loop().time()) > self.timeouts.resume_seconds:
            self._fail_link(link, f"connections keep breaking, the last with {error!r}")
        else:
            _log_link_event(link, f"is resuming after {error!r}")
            self._detach_connection(link, connection)
            self._start_connecting(link)

    def _send_greeting(self, link: PeerLink, connection: Connection, is_sender: bool) -> None:
        greeting = ((self.name, self._id, link.number), link.peer_identity, connection.is_relayed)
        connection.write_frames([make_frame(msgspec.msgpack.encode(greeting))])
        if is_sender:
            link.set_sender(connection)
            self._schedule_flush(link)

    def _handle_greeting(self, connection: Connection, frame: memoryview) -> None:
        try:
            greeting = msgspec.msgpack.decode(frame, type=_Greeting)
        except _DECODE_ERRORS as error:
            raise ProtocolError(f"malformed greeting: {error}") from None
        if connection.is_dialer:
            link: PeerLink | None = self._link_by_connection[connection]
        else:
            link = self._adopt_connection(connection, greeting)
        if link is None or link.peer_identity not in (None, greeting.identity):
            connection.abort()
            return
        if link.peer_identity is not None:
            link.stream.acknowledge_next_frame()  # This shows the peer that the new connection delivers.
        link.peer_identity = greeting.identity
        link.connections[connection] = True
        if connection.is_routed:
            link.cancel_reroute()
            self._reset_replaced_connection(link)
        self._dial_queue.remove_link(link)
        connection.set_frame_handler(partial(self._handle_frame, link))

    def _adopt_connection(self, connection: Connection, greeting: _Greeting) -> PeerLink | None:
        """Return the link that an accepted connection joins, or None if it is obsolete."""
        self._pending_handshakes.pop(connection, None)
        identity = greeting.identity
        link = self._links.get(identity.name)
        connection.is_relayed = greeting.is_relayed
        if (resumed := greeting.resumed_identity) is not None and (
            link is None
            or (resumed.endpoint_id, resumed.link_number) != (self._id, link.number)
            or link.peer_identity not in (None, identity)
        ):
            return None
        if link is not None and link.peer_identity is not None and link.peer_identity != identity:
            if identity.is_older_than(link.peer_identity):
                return None
            self._fail_link(link, "the peer has closed it and opened another")
            link = self._links.get(identity.name)
        if self._is_closed:
            return None
        if link is None:
            link = PeerLink(identity.name, next(self._link_numbers), self._on_bytes_sent)
            self._add_link(link)
        elif link.sender is None:
            # This end's own dial has not sent its greeting, so the peer does not know of it.
            self._stop_connecting(link)
            for dialled in [other for other, is_greeted in link.connections.items() if not is_greeted]:
                self._detach_connection(link, dialled)
                dialled.reset()
        self._attach_connection(link, connection)
        self._send_greeting(
            link, connection, link.sender is None or resumed is not None or connection.is_routed
        )
        return link

    def _handle_frame(self, link: PeerLink, frame: memoryview) -> None:
        batch = link.stream.receive_frame(frame)
        if link.stream.is_acknowledgement_due:
            self._schedule_flush(link)
        if batch is None:
            return
        try:
            messages = self._decode_batch(batch)
        except _DECODE_ERRORS as error:
            raise ProtocolError(f"malformed message: {error}") from None
        peer, on_message = link.peer, self._on_message
        for message in messages:
            if not link.is_open:
                return
            try:
                on_message(peer, message)
            except Exception as error:
                asyncio.get_running_loop().call_exception_handler(
                    {"message": f"on_message raised for a message from peer={peer}", "exception": error}
                )


def _log_link_event(link: PeerLink, event: str) -> None:
    """Clients are omitted, because their links end at every exit."""
    if is_listener(link.peer):
        logger.info("The link to %s %s", link.peer, event)
