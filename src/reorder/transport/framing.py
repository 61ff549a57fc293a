"""Length-prefixed frames: a big-endian 32-bit length, and that many bytes."""

import mmap
import struct
from collections.abc import Callable

MAX_FRAME_BYTES = 4 << 20
RECEIVE_BUFFER_BYTES = 256 << 10

_LENGTH = struct.Struct(">I")
LENGTH_BYTES = _LENGTH.size


class ProtocolError(Exception):
    """The peer sent bytes that the protocol does not allow."""


def make_frame(body: bytes) -> bytes:
    return _LENGTH.pack(len(body)) + body


def allocate_receive_buffer() -> memoryview:
    """Return a buffer whose pages cost nothing until they are written."""
    return memoryview(mmap.mmap(-1, RECEIVE_BUFFER_BYTES, flags=mmap.MAP_PRIVATE))


def retain_frame(frame: memoryview) -> memoryview | bytes:
    """Return the content of frame in memory that the next read does not overwrite."""
    return bytes(frame) if isinstance(frame.obj, mmap.mmap) else frame


class FrameReader:
    """Splits a byte stream into frames.

    Whole frames are delivered from a buffer that all connections of an endpoint share. A connection owns
    memory only while a frame is incomplete, and the remainder of that frame is read directly into it.
    """

    __slots__ = ("_filled", "_is_header", "_partial", "_shared_buffer", "frame_limit", "on_frame")

    def __init__(
        self, shared_buffer: memoryview, frame_limit: int, on_frame: Callable[[memoryview], None]
    ) -> None:
        self.frame_limit = frame_limit
        self.on_frame = on_frame
        self._shared_buffer = shared_buffer
        self._partial: memoryview | None = None
        self._filled = 0
        self._is_header = False

    def get_buffer(self) -> memoryview:
        """Return the destination of the next read, which must be followed at once by consume_bytes."""
        return self._shared_buffer if self._partial is None else self._partial[self._filled :]

    def consume_bytes(self, byte_count: int) -> None:
        """Deliver each frame that the byte_count bytes just read complete."""
        if self._partial is not None:
            self._extend_partial(self._partial, byte_count)
            return
        buffer = self._shared_buffer
        offset = 0
        while offset < byte_count:
            start = offset + _LENGTH.size
            if start > byte_count:
                self._start_partial(_LENGTH.size, buffer[offset:byte_count], is_header=True)
                return
            offset = start + self._read_length(buffer, offset)
            if offset > byte_count:
                self._start_partial(offset - start, buffer[start:byte_count], is_header=False)
                return
            self.on_frame(buffer[start:offset])

    def _read_length(self, buffer: memoryview, offset: int) -> int:
        length: int = _LENGTH.unpack_from(buffer, offset)[0]
        if not 0 < length <= self.frame_limit:
            raise ProtocolError(f"frame length={length} is outside the range 1 to {self.frame_limit}")
        return length

    def _start_partial(self, length: int, prefix: memoryview, is_header: bool) -> None:
        self._partial = memoryview(bytearray(length))
        self._filled = len(prefix)
        self._partial[: self._filled] = prefix
        self._is_header = is_header

    def _extend_partial(self, partial: memoryview, byte_count: int) -> None:
        self._filled += byte_count
        if self._filled < len(partial):
            return
        self._partial = None
        if self._is_header:
            self._start_partial(self._read_length(partial, 0), partial[:0], is_header=False)
        else:
            self.on_frame(partial)
