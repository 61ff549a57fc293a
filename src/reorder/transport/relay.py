"""Forwards the bytes of a route between two of its hops, without interpreting them."""

import asyncio
import socket
from collections.abc import Callable

from reorder.transport.stalls import POLL_SECONDS, StallDetector, set_reset_on_close

READ_BYTES = 256 << 10
"""Per direction, a relay holds at most this much besides its socket buffers."""


async def forward_streams(
    sockets: tuple[socket.socket, socket.socket], get_stall_seconds: Callable[[], float]
) -> None:
    """Return when both directions have ended. Raise OSError if a hop is reset or stalls.

    Closing the sockets after an error resets them, as does the death of this process, so that the two ends
    resume on another route.
    """
    loop = asyncio.get_running_loop()
    for tcp_socket in sockets:
        set_reset_on_close(tcp_socket, True)
    detectors = [StallDetector(tcp_socket) for tcp_socket in sockets]
    tasks = [loop.create_task(_copy_stream(*pair)) for pair in (sockets, sockets[::-1])]
    try:
        while pending := [task for task in tasks if not task.done()]:
            done, _ = await asyncio.wait(pending, timeout=POLL_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                task.result()
            if any(detector.is_stalled(loop.time(), get_stall_seconds()) for detector in detectors):
                raise TimeoutError("a hop of the route acknowledges nothing")
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    for tcp_socket in sockets:
        set_reset_on_close(tcp_socket, False)


async def _copy_stream(source: socket.socket, destination: socket.socket) -> None:
    loop = asyncio.get_running_loop()
    while data := await loop.sock_recv(source, READ_BYTES):
        await loop.sock_sendall(destination, data)
    destination.shutdown(socket.SHUT_WR)
