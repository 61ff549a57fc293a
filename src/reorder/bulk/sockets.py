"""The socket of a data connection, on an event loop.

A transport of the loop would copy each record once more, and wake its process for each packet.
"""

import asyncio
import socket
import struct
from collections.abc import Callable
from contextlib import suppress

UNSENT_BYTES = 1 << 20
"""A send waits at this backlog in the kernel."""

_TCP_NOTSENT_LOWAT = 25
"""The socket module of conda's Python lacks this constant."""
_DELIVERY_RATE = struct.Struct("160xQ")
"""The field tcpi_delivery_rate of struct tcp_info."""


class DataSocket:
    """One task may send while another receives. timeout seconds without a byte raise TimeoutError."""

    def __init__(self, connection: socket.socket, timeout: float) -> None:
        self.received_bytes = 0
        self._socket = connection
        self._timeout = timeout
        self._loop = asyncio.get_running_loop()
        self._wakeup_bytes = 1
        connection.setblocking(False)
        import os
        if "X_SND" in os.environ: connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, int(os.environ["X_SND"]) << 9)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 0)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, UNSENT_BYTES)

    async def send_all(self, buffers: list[memoryview]) -> None:
        """Empty buffers."""
        is_ready = True
        while buffers:
            try:
                byte_count = self._socket.sendmsg(buffers)
            except BlockingIOError:
                self._check_timeout(is_ready)
                byte_count = 0
            while buffers and byte_count >= len(buffers[0]):
                byte_count -= len(buffers.pop(0))
            if buffers:
                buffers[0] = buffers[0][byte_count:]
                is_ready = await self._wait_for_socket(self._loop.add_writer, self._loop.remove_writer)

    async def receive_exactly(self, view: memoryview) -> None:
        self.received_bytes += len(view)
        is_ready = True
        while view:
            try:
                if not (byte_count := self._socket.recv_into(view)):
                    raise ConnectionError(f"the connection ended with {len(view)} bytes of a record missing")
                view = view[byte_count:]
            except BlockingIOError:
                self._check_timeout(is_ready)
            if view:
                if self._wakeup_bytes != len(view):
                    self._wakeup_bytes = len(view)
                    self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, len(view))
                is_ready = await self._wait_for_socket(self._loop.add_reader, self._loop.remove_reader)

    def get_delivery_rate(self) -> int:
        """Return the bytes per second at which the network last delivered a burst of sent data."""
        statistics = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _DELIVERY_RATE.size)
        rate: int = _DELIVERY_RATE.unpack(statistics.ljust(_DELIVERY_RATE.size, b"\0"))[0]
        return rate

    def _check_timeout(self, is_ready: bool) -> None:
        if not is_ready:
            raise TimeoutError(f"no byte passed for timeout={self._timeout} s")

    async def _wait_for_socket(
        self, add_handler: Callable[..., None], remove_handler: Callable[[int], object]
    ) -> bool:
        """Return False after the timeout."""
        result: asyncio.Future[bool] = self._loop.create_future()
        descriptor = self._socket.fileno()
        add_handler(descriptor, _set_result, result, True)
        timer = self._loop.call_later(self._timeout, _set_result, result, False)
        try:
            return await result
        finally:
            timer.cancel()
            remove_handler(descriptor)


def close_socket(connection: socket.socket) -> None:
    """Another process may hold the descriptor too, in which case close alone sends no FIN."""
    with connection, suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


def _set_result(future: asyncio.Future[bool], value: bool) -> None:
    if not future.done():
        future.set_result(value)
