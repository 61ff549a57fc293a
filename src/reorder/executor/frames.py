"""Receives the node's frames in an executor."""

import os
import select
import socket
import time
from collections.abc import Iterator

from reorder.executor.heap import ExecutorHeap
from reorder.executor.messages import FRAME_HEADER
from reorder.primitives.source_io import open_file_cache

SPIN_SECONDS = 0.004
"""Linux often wakes several executors on one core, where they then queue.

See journal/measurements/executor-costs.md.
"""
MAX_SPUN_GAP_SECONDS = 0.01
"""An executor spins only if its previous wait was shorter than this."""
IDLE_HEAP_MILLISECONDS = 5
IDLE_FILE_MILLISECONDS = 500


def receive_frames(connection: socket.socket, heap: ExecutorHeap) -> Iterator[bytearray]:
    """Yield the body of each frame. While waiting, trim heap and close the file that a source left open."""
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    received, spin_seconds = bytearray(), 0.0
    # With a single core, spinning would only take time from the node.
    max_spin_seconds = SPIN_SECONDS if len(os.sched_getaffinity(0)) > 1 else 0.0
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
        if heap.has_excess and not poller.poll(IDLE_HEAP_MILLISECONDS):
            heap.release_free_memory()
        if open_file_cache.has_file and not poller.poll(IDLE_FILE_MILLISECONDS):
            open_file_cache.close_file()
        if not (data := connection.recv(1 << 16)):
            return
        received += data
        spin_seconds = max_spin_seconds if time.monotonic() - start < MAX_SPUN_GAP_SECONDS else 0.0
