"""A TCP proxy on the loopback interface that adds a round-trip time to each exchange of a connection.

Usage: python -m benchmarks.harness.delay_proxy SECONDS SERVER_PORT BYTES_PER_SECOND. It prints its own port.
The rate limits each direction of each connection, unless it is 0.
"""

import fcntl
import os
import socket
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress

_PIPE_BYTES = 1 << 20
_BURST_SECONDS = 0.002


def forward_bytes(
    source: socket.socket, destination: socket.socket, before_send: Callable[[], None], rate: float
) -> None:
    """The bytes stay in the kernel, so that the proxy takes little of the benchmark's CPU time."""
    (read_end, write_end), due_time = os.pipe(), 0.0
    with suppress(OSError):
        fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
    with suppress(OSError):
        while byte_count := os.splice(source.fileno(), write_end, _PIPE_BYTES):
            before_send()
            if rate:
                due_time = max(due_time, time.monotonic() - _BURST_SECONDS) + byte_count / rate
                time.sleep(max(0.0, due_time - time.monotonic()))
            while byte_count:
                byte_count -= os.splice(read_end, destination.fileno(), byte_count)
    with suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)
    os.close(read_end)
    os.close(write_end)


def serve_connection(client: socket.socket, latency_seconds: float, server_port: int, rate: float) -> None:
    has_response = threading.Event()
    has_response.set()

    def delay_request() -> None:
        if has_response.is_set():
            has_response.clear()
            time.sleep(latency_seconds)

    with client, socket.create_connection(("127.0.0.1", server_port)) as server:
        for connection in (client, server):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        thread = threading.Thread(target=forward_bytes, args=(server, client, has_response.set, rate))
        thread.start()
        forward_bytes(client, server, delay_request, rate)
        thread.join()


if __name__ == "__main__":
    listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
    print(listener.getsockname()[1], flush=True)
    while True:
        arguments = listener.accept()[0], float(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])
        threading.Thread(target=serve_connection, args=arguments, daemon=True).start()
