"""Receives the node's frames in an executor."""

import os
import select
import socket
import time
from collections.abc import Iterator

from reorder.executor.messages import FRAME_HEADER
from reorder.primitives.execution import SPINNING_ALLOWED
from reorder.primitives.source_io import open_file_cache

SPIN_SECONDS = 0.004
"""Linux often wakes several executors on one core, where they then queue. See journal/executor-costs.md."""
MAX_SPUN_GAP_SECONDS = 0.01
"""An executor spins only if its previous wait was shorter than this."""
MAX_PROCESSES_PER_CORE = 1.5
IDLE_FILE_MILLISECONDS = 500


def can_spin(process_count: int) -> bool:
    """Return whether a machine with process_count nodes and executors has the cores for polling."""
    return process_count <= MAX_PROCESSES_PER_CORE * len(os.sched_getaffinity(0))


def receive_frames(connection: socket.socket, progress: memoryview) -> Iterator[bytearray]:
    """Yield the body of each frame. While waiting, close the file that a source has left open."""
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    received, spin_seconds = bytearray(), 0.0
    while True:
        if len(received) >= FRAME_HEADER.size:
            end = FRAME_HEADER.size + FRAME_HEADER.unpack_from(received)[0]
            if len(received) >= end:
                frame, received = received[FRAME_HEADER.size : end], received[end:]
                yield frame
                continue
        start = time.monotonic()
        while time.monotonic() - start < spin_seconds and not poller.poll(0):
            os.sched_yield()
        if open_file_cache.has_file and not poller.poll(IDLE_FILE_MILLISECONDS):
            open_file_cache.close_file()
        if not (data := connection.recv(1 << 16)):
            return
        received += data
        should_spin = progress[SPINNING_ALLOWED] and time.monotonic() - start < MAX_SPUN_GAP_SECONDS
        spin_seconds = SPIN_SECONDS if should_spin else 0.0
