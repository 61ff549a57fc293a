"""One TCP connection: encryption, mutual authentication, and then frames.

    dialer -> acceptor    MAGIC, nonce
    acceptor -> dialer    nonce, proof
    dialer -> acceptor    proof

A proof is an HMAC of the role and both nonces. Without TLS it also covers both socket addresses, so that a
third process cannot relay it. Each end decides on TLS from its own socket: there is nothing to negotiate.
A connection that the router has opened always uses TLS, because its ends may see different addresses.
"""

import asyncio
import hmac
import logging
import secrets
import socket
import ssl
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Protocol, cast

from reorder.transport.address import is_loopback
from reorder.transport.credentials import Credentials
from reorder.transport.framing import MAX_FRAME_BYTES, FrameReader, ProtocolError, make_frame
from reorder.transport.hops import REQUEST_MARKER
from reorder.transport.routing import Router
from reorder.transport.stalls import StallDetector, set_reset_on_close
from reorder.transport.timeouts import LinkTimeouts
from reorder.transport.tls import TlsSession

logger = logging.getLogger(__name__)

MAGIC = b"reorder\x04"
NONCE_BYTES = 16
HANDSHAKE_FRAME_BYTES = 64
DIAL_HANDSHAKE_TIMEOUT_SECONDS = 120.0
"""Long, because a peer whose kernel accepted the connection is reachable and may only be busy."""
PROGRESS_BYTES = 64 << 10
UNSENT_BYTES = 128 << 10
"""The kernel holds at most this backlog. At as much again in the process, heartbeats are omitted."""

_TCP_NOTSENT_LOWAT = 25
"""The socket module of conda's Python lacks this constant."""
_REMOTE_SOCKET_OPTIONS = (
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1),
    (socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, UNSENT_BYTES),
)


class ConnectionOwner(Protocol):
    credentials: Credentials
    force_tls: bool
    timeouts: LinkTimeouts
    router: Router
    plaintext_buffer: memoryview
    ciphertext_buffer: memoryview

    def handle_authenticated(self, connection: "Connection") -> None:
        """Must call connection.set_frame_handler or connection.abort."""

    def handle_receive_progress(self, connection: "Connection") -> None:
        """At least PROGRESS_BYTES have arrived since the last call."""

    def handle_closed(self, connection: "Connection", error: Exception | None) -> None:
        """error is a reset or a timeout. It is None after a close by either end."""


class Connection(asyncio.BufferedProtocol):
    def __init__(self, owner: ConnectionOwner, is_dialer: bool, is_routed: bool = False) -> None:
        self.is_dialer = is_dialer
        self.is_routed = is_routed
        self.is_relayed = False
        self.relay: str | None = None
        """The first hop of a relayed connection that this end has dialled."""
        self.is_writable = True
        self._owner = owner
        self._is_closed = False
        self._may_request_route = not (is_dialer or is_routed)
        self._stall_detector: StallDetector | None = None
        self._has_received = True
        self._unreported_bytes = 0
        self._receive_time = 0.0
        """Of the last poll at which _has_received was set."""
        self._transport: asyncio.Transport | None = None
        self._tls: TlsSession | None = None
        self._timeout: asyncio.TimerHandle | None = None
        self._nonce = secrets.token_bytes(NONCE_BYTES)
        self._transcript = b""
        self._peer_address: tuple[str, int] | None = None
        self._reader = FrameReader(
            owner.plaintext_buffer,
            HANDSHAKE_FRAME_BYTES,
            self._handle_acceptor_proof if is_dialer else self._handle_challenge,
        )

    @property
    def is_idle(self) -> bool:
        """As of the last call of is_stalled."""
        return self._stall_detector is None or self._stall_detector.is_idle

    def is_stalled(self, now: float, stall_seconds: float, expects_heartbeats: bool) -> bool:
        if self._stall_detector is None or self._transport is None or self._transport.is_closing():
            return False
        if self._has_received:
            self._has_received, self._receive_time = False, now
        is_silent = self.is_relayed and expects_heartbeats and now - self._receive_time >= stall_seconds
        return self._stall_detector.is_stalled(now, stall_seconds) or is_silent

    def set_frame_handler(self, on_frame: Callable[[memoryview], None]) -> None:
        self._reader.on_frame = on_frame

    def apply_timeouts(self) -> None:
        """Give the kernel the owner's current timeouts. Loopback cannot partition, and needs none."""
        if self._tls is not None and self._transport is not None and not self._transport.is_closing():
            tcp_socket, seconds = (
                self._transport.get_extra_info("socket"),
                self._owner.timeouts.silence_seconds,
            )
            is_listening = self._owner.router.address is not None
            has_keepalive = self._owner.timeouts.has_keepalive or not is_listening
            tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, has_keepalive)
            tcp_socket.setsockopt(
                socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, seconds // 2 if is_listening else 1
            )
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, seconds * 1000)

    def write_frames(self, frames: Sequence[bytes | bytearray]) -> int:
        """Return the number of bytes that the socket carries for frames."""
        if self._transport is None or self._transport.is_closing():
            return 0
        if self._tls is not None:
            frames = [part for frame in frames for part in self._tls.encrypt_bytes(frame)]
        self._transport.writelines(frames)
        return sum(map(len, frames))

    def close(self) -> None:
        """Close after the data already written has been sent."""
        self._stop_receiving()
        if self._transport is not None:
            self._transport.close()

    def abort(self) -> None:
        self._stop_receiving()
        if self._transport is not None and not self._transport.is_closing():
            # A fork of this process may hold the descriptor too, in which case close alone sends no FIN.
            with suppress(OSError), self._transport.get_extra_info("socket").dup() as duplicate:
                duplicate.shutdown(socket.SHUT_RDWR)
            self._transport.abort()

    def reset(self) -> None:
        """Close in a way that makes the peer resume its link, instead of failing it."""
        self._stop_receiving()
        if self._transport is not None and not self._transport.is_closing():
            set_reset_on_close(self._transport.get_extra_info("socket"), True)
            self._transport.abort()

    def refuse_peer(self, reason: object) -> None:
        logger.warning("Closing the connection with %s: %s", self._peer_address, reason)
        self.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        peer_address = transport.get_extra_info("peername")
        if self._is_closed or peer_address is None:
            self.abort()
            return
        self._peer_address = peer_address[:2]
        self._transport.set_write_buffer_limits(UNSENT_BYTES)
        self._timeout = asyncio.get_running_loop().call_later(
            DIAL_HANDSHAKE_TIMEOUT_SECONDS if self.is_dialer else self._owner.timeouts.accept_seconds,
            self.refuse_peer,
            "the handshake timed out",
        )
        tcp_socket = transport.get_extra_info("socket")
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.is_routed or self._owner.force_tls or not is_loopback(peer_address[0]):
            for option in _REMOTE_SOCKET_OPTIONS:
                tcp_socket.setsockopt(*option)
            self._stall_detector = StallDetector(tcp_socket)
            self._tls = TlsSession(
                self._owner.credentials, not self.is_dialer, self._write_ciphertext, self._send_challenge
            )
            self.apply_timeouts()
            self._tls.advance_handshake()
        else:
            addresses = sorted([peer_address[:2], transport.get_extra_info("sockname")[:2]])
            self._transcript = repr(addresses).encode()
            self._send_challenge()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._reader.get_buffer() if self._tls is None else self._owner.ciphertext_buffer

    def buffer_updated(self, nbytes: int) -> None:
        self._has_received = True
        if self._may_request_route:
            self._may_request_route = False
            if self.get_buffer(0)[:nbytes] == REQUEST_MARKER:
                self._pass_to_router()
                return
        try:
            if self._tls is None:
                self._reader.consume_bytes(nbytes)
            else:
                self._tls.decrypt_into(self._owner.ciphertext_buffer[:nbytes], self._reader)
        except (ProtocolError, ssl.SSLError) as error:
            self.refuse_peer(error)
        self._unreported_bytes += nbytes
        if self._unreported_bytes >= PROGRESS_BYTES and not self._is_closed:
            self._unreported_bytes = 0
            self._owner.handle_receive_progress(self)

    def _pass_to_router(self) -> None:
        assert self._transport is not None
        duplicate = self._transport.get_extra_info("socket").dup()
        self._stop_receiving()
        self._transport.abort()
        # The owner's timeouts are for links. Each service and each relay has its own.
        duplicate.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 0)
        self._owner.router.accept_socket(duplicate)

    def eof_received(self) -> None:
        self.abort()

    def pause_writing(self) -> None:
        self.is_writable = False

    def resume_writing(self) -> None:
        self.is_writable = True

    def connection_lost(self, exc: Exception | None) -> None:
        error = None if self._is_closed else exc
        self._stop_receiving()
        self._transport = self._tls = None
        self._owner.handle_closed(self, error)

    def _stop_receiving(self) -> None:
        self._is_closed = True
        self._reader.on_frame = _discard_frame
        if self._timeout is not None:
            self._timeout.cancel()

    def _write_ciphertext(self, ciphertext: bytes) -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write(ciphertext)

    def _send_challenge(self) -> None:
        if self.is_dialer:
            self.write_frames([make_frame(MAGIC + self._nonce)])

    def _handle_challenge(self, frame: memoryview) -> None:
        if len(frame) != len(MAGIC) + NONCE_BYTES or frame[: len(MAGIC)] != MAGIC:
            raise ProtocolError(
                f"the first frame is not {MAGIC!r} and a nonce; the peer runs another program or release"
            )
        self._transcript += bytes(frame[len(MAGIC) :]) + self._nonce
        self._reader.on_frame = self._handle_dialer_proof
        self.write_frames([make_frame(self._nonce + self._compute_proof(b"acceptor"))])

    def _handle_acceptor_proof(self, frame: memoryview) -> None:
        self._transcript += self._nonce + bytes(frame[:NONCE_BYTES])
        self._verify_proof(frame[NONCE_BYTES:], b"acceptor")
        self.write_frames([make_frame(self._compute_proof(b"dialer"))])
        self._finish_handshake()

    def _handle_dialer_proof(self, frame: memoryview) -> None:
        self._verify_proof(frame, b"dialer")
        self._finish_handshake()

    def _compute_proof(self, role: bytes) -> bytes:
        return hmac.digest(self._owner.credentials.secret, MAGIC + role + self._transcript, "sha256")

    def _verify_proof(self, proof: memoryview, role: bytes) -> None:
        if not hmac.compare_digest(proof, self._compute_proof(role)):
            raise ProtocolError("authentication failed: the peer has the credentials of a different cluster")

    def _finish_handshake(self) -> None:
        if self._timeout is not None:
            self._timeout.cancel()
            self._timeout = None
        self._reader.frame_limit = MAX_FRAME_BYTES
        self._owner.handle_authenticated(self)


def _discard_frame(frame: memoryview) -> None:
    """Ignore a frame that was already in the receive buffer when its connection closed."""
