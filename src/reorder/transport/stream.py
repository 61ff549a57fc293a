"""The frames of one link, which outlive its connections. Reads no socket.

    length (4 bytes) | flags (1) | frame number (8) | number of frames received (8) | segment of a batch

A sender keeps each frame until the peer has acknowledged it, and a new connection starts with the frames that
are kept. The receiver skips those that it has seen.

A large batch is divided into segments, so that no message is too large for a frame.
"""

import struct
from collections import deque

from msgspec import Struct

from reorder.transport.batching import BatchWriter
from reorder.transport.framing import LENGTH_BYTES, ProtocolError, retain_frame

MAX_SEGMENT_BYTES = 2 << 20
ACKNOWLEDGEMENT_BYTES = 8 << 10
"""Less is acknowledged only with the next outgoing frame, so a request and its reply cost no extra packet."""

_IS_LAST_SEGMENT, _IS_ACKNOWLEDGEMENT = 1, 8
_HEADER = struct.Struct(">BQQ")
_PREFIX = struct.Struct(">IBQQ")


class FrameStream:
    __slots__ = (
        "_is_next_frame_urgent",
        "_received_count",
        "_received_segments",
        "_unreported_bytes",
        "_writer",
        "acknowledged_count",
        "unacknowledged_frames",
    )

    def __init__(self) -> None:
        self.unacknowledged_frames: deque[bytes | bytearray] = deque()
        self.acknowledged_count = 0
        self._writer = BatchWriter(_PREFIX.size)
        self._received_count = 0
        self._unreported_bytes = 0
        self._is_next_frame_urgent = False
        self._received_segments: list[bytes | memoryview] = []
        """Of the incomplete batch."""

    @property
    def is_acknowledgement_due(self) -> bool:
        return self._unreported_bytes > ACKNOWLEDGEMENT_BYTES

    def append_message(self, message: Struct) -> None:
        self._writer.append_message(message)

    def take_new_frames(self) -> list[bytes | bytearray]:
        frames: list[bytes | bytearray] = []
        for batch in self._writer.take_batches():
            if len(batch) <= MAX_SEGMENT_BYTES:
                frames.append(self._finish_frame(batch, _IS_LAST_SEGMENT))
            else:
                frames += [self._make_frame(*segment) for segment in _split_batch(batch, MAX_SEGMENT_BYTES)]
        if self.is_acknowledgement_due:
            self._unreported_bytes = 0
            frames.append(self.make_acknowledgement())
        return frames

    def make_acknowledgement(self) -> bytes:
        return _PREFIX.pack(_HEADER.size, _IS_ACKNOWLEDGEMENT, 0, self._received_count)

    def acknowledge_next_frame(self) -> None:
        self._is_next_frame_urgent = True

    def receive_frame(self, frame: memoryview) -> memoryview | None:
        """Return the batch that frame completes, if any."""
        if len(frame) < _HEADER.size:
            raise ProtocolError(f"a frame of {len(frame)} bytes is shorter than its header")
        flags, number, acknowledged_count = _HEADER.unpack_from(frame)
        frames = self.unacknowledged_frames
        if number > self._received_count or acknowledged_count > self.acknowledged_count + len(frames):
            raise ProtocolError(
                f"frame number={number} with acknowledged_count={acknowledged_count} is early"
            )
        while self.acknowledged_count < acknowledged_count:
            self.acknowledged_count += 1
            frames.popleft()
        if flags & _IS_ACKNOWLEDGEMENT:
            return None
        self._unreported_bytes += len(frame) + ACKNOWLEDGEMENT_BYTES * self._is_next_frame_urgent
        self._is_next_frame_urgent = False
        if number < self._received_count:
            return None
        self._received_count += 1
        segment = frame[_HEADER.size :]
        segments = self._received_segments
        if flags & _IS_LAST_SEGMENT and not segments:
            return segment
        segments.append(retain_frame(segment))
        if not flags & _IS_LAST_SEGMENT:
            return None
        batch = b"".join(segments)
        segments.clear()
        return memoryview(batch)

    def _make_frame(self, segment: bytes | memoryview, flags: int) -> bytearray:
        frame = bytearray(_PREFIX.size)
        frame += segment
        return self._finish_frame(frame, flags)

    def _finish_frame(self, frame: bytearray, flags: int) -> bytearray:
        number = self.acknowledged_count + len(self.unacknowledged_frames)
        _PREFIX.pack_into(frame, 0, len(frame) - LENGTH_BYTES, flags, number, self._received_count)
        self._unreported_bytes = 0
        self.unacknowledged_frames.append(frame)
        return frame


def _split_batch(batch: bytearray, max_bytes: int) -> list[tuple[memoryview, int]]:
    """Return (segment, flags) for segments of equal size."""
    data = memoryview(batch)[_PREFIX.size :]
    step = -(-len(data) // -(-len(data) // max_bytes))
    return [
        (data[start : start + step], _IS_LAST_SEGMENT if start + step >= len(data) else 0)
        for start in range(0, len(data), step)
    ]
