"""Compression of bulk data between hosts, for as long as the network is slower than the sender.

journal/transport.md compares the codecs. numcodecs is imported on first use, which saves a client 0.1 s.
"""

import asyncio
from collections.abc import Callable
from concurrent.futures import Executor

from reorder.transport.framing import MAX_FRAME_BYTES, ProtocolError

MIN_BATCH_BYTES = 4 << 10
MIN_THREAD_BYTES = 256 << 10
"""A smaller batch is compressed on the loop's thread, which is cheaper than the hand-over."""
MAX_RATIO = 0.9
SKIPPED_BYTES = 3 << 20
"""After a batch that did not shrink to MAX_RATIO, this much is sent as it is."""
ALLOWANCE_BYTES = 64 << 20
"""Compression stops once this much has been sent without waiting for the network, until the next wait."""

_ITEM_BYTES = 8
"""The stride of the byte shuffle. It also suits items of 2 and 4 bytes, at any offset."""


class Compressor:
    """One per endpoint, because its links share the host's network interface and the loop's core."""

    def __init__(self, thread_pool: Executor | None) -> None:
        self._thread_pool = thread_pool
        self._allowance_bytes = ALLOWANCE_BYTES
        self._skipped_bytes = 0

    def record_stall(self) -> None:
        """A link has bulk data that it may not send yet."""
        self._allowance_bytes = ALLOWANCE_BYTES

    def compress_batch(self, batch: memoryview, on_done: Callable[[memoryview, bool], None]) -> None:
        """Call on_done(data, is_compressed) on the loop's thread, possibly before returning."""

        def finish(data: bytes) -> None:
            if len(data) > MAX_RATIO * len(batch):
                self._skipped_bytes = SKIPPED_BYTES
            is_compressed = len(data) < len(batch)
            on_done(memoryview(data) if is_compressed else batch, is_compressed)

        self._allowance_bytes -= len(batch)
        self._skipped_bytes -= len(batch)
        is_useful = self._allowance_bytes >= 0 and self._skipped_bytes < 0
        if not (is_useful and MIN_BATCH_BYTES <= len(batch) <= MAX_FRAME_BYTES):
            on_done(batch, False)
        elif self._thread_pool is None or len(batch) < MIN_THREAD_BYTES:
            finish(_compress_bytes(batch))
        else:
            future = asyncio.get_running_loop().run_in_executor(self._thread_pool, _compress_bytes, batch)
            future.add_done_callback(lambda _: finish(future.result()))


def _compress_bytes(batch: memoryview) -> bytes:
    from numcodecs import blosc

    return bytes(blosc.compress(batch, b"lz4", 5, blosc.SHUFFLE, typesize=_ITEM_BYTES))


def decompress_batch(data: bytes) -> bytes:
    from numcodecs import blosc

    # The Blosc header has the original size at offset 4 and the compressed size at 12. Blosc trusts both.
    original_bytes, compressed_bytes = (
        int.from_bytes(data[start : start + 4], "little") for start in (4, 12)
    )
    if len(data) < 16 or compressed_bytes != len(data) or original_bytes > MAX_FRAME_BYTES:
        raise ProtocolError(f"a compressed batch of {len(data)} bytes has an invalid header")
    try:
        return bytes(blosc.decompress(data))
    except RuntimeError as error:
        raise ProtocolError(f"a compressed batch is corrupt: {error}") from None
