"""The socket of a data connection, on an event loop.

A transport of the loop would copy each record once more, and wake its process for each packet.
"""

import asyncio
import socket
import struct
from collections.abc import Callable
from contextlib import suppress
from math import inf

UNSENT_BYTES = 1 << 20
"""A send waits at this backlog in the kernel."""
LOSSY_BUFFER_BYTES = 416 << 10
"""The send buffer of a connection that overflows a queue of a local network.

See journal/decisions/packet-loss.md.
"""
MAX_LOSS_FRACTION = 0.005
LOSS_MEMORY_SECONDS = 600.0
"""For this long after one connection's losses, the others of the process do not wait for their own."""
MAX_LOCAL_ROUND_TRIP_SECONDS = 0.01
"""A longer path needs more bytes in flight than LOSSY_BUFFER_BYTES."""

_TCP_NOTSENT_LOWAT = 25
"""The socket module of conda's Python lacks this constant."""
_DELIVERY_RATE = struct.Struct("160xQ")
"""The field tcpi_delivery_rate of struct tcp_info."""
_LOSS_STATISTICS = struct.Struct("100xI32xI8xI")
"""tcpi_total_retrans, tcpi_segs_out, and tcpi_min_rtt in microseconds."""


class DataSocket:
    """One task may send while another receives. timeout seconds without a byte raise TimeoutError."""

    _lossy_until = -inf

    def __init__(self, connection: socket.socket, timeout: float) -> None:
        self.received_bytes = 0
        self._socket = connection
        self._timeout = timeout
        self._loop = asyncio.get_running_loop()
        self._wakeup_bytes = 1
        connection.setblocking(False)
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
                self._limit_buffer_after_losses()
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

    def _limit_buffer_after_losses(self) -> None:
        """Some congestion controls ignore losses, and a loss at the end of a transfer costs a timeout."""
        statistics = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LOSS_STATISTICS.size)
        lost_count, sent_count, round_trip_microseconds = _LOSS_STATISTICS.unpack(
            statistics.ljust(_LOSS_STATISTICS.size, b"\0")
        )
        if round_trip_microseconds > 1e6 * MAX_LOCAL_ROUND_TRIP_SECONDS:
            return
        if lost_count > MAX_LOSS_FRACTION * sent_count:
            DataSocket._lossy_until = self._loop.time() + LOSS_MEMORY_SECONDS
        if self._loop.time() < DataSocket._lossy_until:
            # The kernel doubles the value.
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, LOSSY_BUFFER_BYTES // 2)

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
