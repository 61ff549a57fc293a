"""The request that opens one hop of a route, on a raw socket to the one port on which a process listens.

    dialer -> acceptor    REQUEST_MARKER
    acceptor -> dialer    nonce
    dialer -> acceptor    length, HMAC of the nonce and the request, request with padding
    acceptor -> dialer    as much padding
    acceptor -> dialer    Status, once the target has accepted the connection or cannot be reached

After that the hop carries opaque bytes. The two ends of the route authenticate each other and encrypt.
"""

import asyncio
import errno
import hmac
import secrets
import socket
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from enum import IntEnum

import msgspec
from msgspec import Struct

from reorder.transport.address import parse_address
from reorder.transport.framing import ProtocolError
from reorder.transport.stalls import set_reset_on_close

REQUEST_MARKER = b"\xfe"
"""Neither a TLS record nor a frame length begins with it."""
PROBE_BYTES = 20 << 10
"""More than two jumbo frames, so that a hop which drops only large packets fails."""
MAX_REQUEST_BYTES = PROBE_BYTES + 4096

_NONCE_BYTES = 16
_HEADER = struct.Struct(">I32s")


class Status(IntEnum):
    CONNECTED = 0
    REFUSED = 1
    """No process listens at the target's address."""
    UNREACHABLE = 2


class HopRequest(Struct, frozen=True, array_like=True):
    target: str | None
    """The address to which the acceptor relays, or None if the acceptor is the target."""
    service: str
    path: tuple[str, ...] = ()
    """The addresses that the request has passed, and must not visit again."""
    padding: bytes = b""
    is_detour: bool = False
    """The acceptor dials target directly, and searches no further."""


@contextmanager
def close_on_error(tcp_socket: socket.socket) -> Iterator[None]:
    try:
        yield
    except BaseException:
        tcp_socket.close()
        raise


async def open_hop(
    address: str, request: HopRequest, secret: bytes, hop_timeout: float | None
) -> socket.socket:
    """Return a non-blocking socket that leads to the requested service, or raise OSError.

    hop_timeout limits the wait for address itself, but not for the hops behind it.
    """
    loop = asyncio.get_running_loop()
    deadline = None if hop_timeout is None else loop.time() + hop_timeout
    async with asyncio.timeout_at(deadline):
        tcp_socket = await _connect_socket(address, is_target=request.target is None)
    with close_on_error(tcp_socket):
        set_reset_on_close(tcp_socket, True)
        async with asyncio.timeout_at(deadline):
            await loop.sock_sendall(tcp_socket, REQUEST_MARKER)
            nonce = await _receive_bytes(tcp_socket, _NONCE_BYTES)
            body = msgspec.msgpack.encode(request)
            await loop.sock_sendall(
                tcp_socket, _HEADER.pack(len(body), _sign_request(secret, nonce, body)) + body
            )
            await _receive_bytes(tcp_socket, len(request.padding))
        (status,) = await _receive_bytes(tcp_socket, 1)
        if status != Status.CONNECTED:
            error_number = errno.ECONNREFUSED if status == Status.REFUSED else errno.EHOSTUNREACH
            raise OSError(error_number, f"address={address} cannot reach service={request.service!r}")
        set_reset_on_close(tcp_socket, False)
    return tcp_socket


async def receive_request(tcp_socket: socket.socket, secret: bytes) -> HopRequest:
    """Continue after REQUEST_MARKER. Raise OSError, or ProtocolError unless the dialer has the secret."""
    loop, nonce = asyncio.get_running_loop(), secrets.token_bytes(_NONCE_BYTES)
    await loop.sock_sendall(tcp_socket, nonce)
    length, signature = _HEADER.unpack(await _receive_bytes(tcp_socket, _HEADER.size))
    if length > MAX_REQUEST_BYTES:
        raise ProtocolError(f"request length={length} exceeds MAX_REQUEST_BYTES={MAX_REQUEST_BYTES}")
    body = await _receive_bytes(tcp_socket, length)
    if not hmac.compare_digest(signature, _sign_request(secret, nonce, body)):
        raise ProtocolError("authentication failed: the peer has the credentials of a different cluster")
    try:
        request = msgspec.msgpack.decode(body, type=HopRequest)
    except msgspec.DecodeError as error:
        raise ProtocolError(f"malformed request: {error}") from None
    if request.padding:
        await loop.sock_sendall(tcp_socket, request.padding)
    return request


async def send_status(tcp_socket: socket.socket, status: Status) -> None:
    await asyncio.get_running_loop().sock_sendall(tcp_socket, bytes([status]))


async def _connect_socket(address: str, is_target: bool) -> socket.socket:
    try:
        transport, _ = await asyncio.get_running_loop().create_connection(
            asyncio.Protocol, *parse_address(address)
        )
    except (ConnectionRefusedError, UnicodeError) as error:
        if is_target and isinstance(error, ConnectionRefusedError):
            raise
        # The refusal of a relay says nothing about the target.
        raise OSError(errno.ENETUNREACH, f"address={address} failed with {error!r}") from None
    try:
        if transport.is_closing():
            raise ConnectionResetError(errno.ECONNRESET, f"address={address} closed the connection")
        tcp_socket: socket.socket = transport.get_extra_info("socket").dup()
    finally:
        transport.abort()
    tcp_socket.setblocking(False)
    return tcp_socket


async def _receive_bytes(tcp_socket: socket.socket, byte_count: int) -> bytes:
    """Read nothing beyond byte_count, because those bytes belong to the service."""
    data = b""
    while len(data) < byte_count:
        if not (part := await asyncio.get_running_loop().sock_recv(tcp_socket, byte_count - len(data))):
            raise ConnectionResetError(errno.ECONNRESET, "the connection closed during a request for a route")
        data += part
    return data


def _sign_request(secret: bytes, nonce: bytes, body: bytes) -> bytes:
    return hmac.digest(secret, b"hop" + nonce + body, "sha256")
