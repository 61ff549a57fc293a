"""The frames of one link, which outlive its connections. Reads no socket.

    length (4 bytes) | flags (1) | frame number (8) | number of frames received (8) | segment of a batch

A sender keeps each frame until the peer has acknowledged it, and a new connection starts with the frames that
are kept. The receiver skips those that it has seen. The unacknowledged bytes also limit bulk data.

Control and bulk batches are reassembled separately, so a control message passes between two segments of a
bulk batch, and no message is too large for a frame.
"""

import struct
from collections import deque

from msgspec import Struct

from reorder.transport.batching import BatchWriter
from reorder.transport.compression import Compressor, decompress_segment
from reorder.transport.framing import LENGTH_BYTES, ProtocolError, retain_frame

MAX_SEGMENT_BYTES = 2 << 20
ACKNOWLEDGEMENT_BYTES = 8 << 10
"""Less is acknowledged only with the next outgoing frame, so a request and its reply cost no extra packet."""

_IS_LAST_SEGMENT, _IS_BULK, _IS_COMPRESSED, _IS_ACKNOWLEDGEMENT = 1, 2, 4, 8
_HEADER = struct.Struct(">BQQ")
_PREFIX = struct.Struct(">IBQQ")


class FrameStream:
    __slots__ = (
        "_bulk_segments",
        "_control_writer",
        "_is_next_frame_urgent",
        "_received_count",
        "_received_segments",
        "_unreported_bytes",
        "acknowledged_count",
        "bulk_writer",
        "unacknowledged_bytes",
        "unacknowledged_frames",
    )

    def __init__(self) -> None:
        self.bulk_writer = BatchWriter(_PREFIX.size)
        self.unacknowledged_frames: deque[bytes | bytearray] = deque()
        self.unacknowledged_bytes = 0
        self.acknowledged_count = 0
        self._control_writer = BatchWriter(_PREFIX.size)
        self._bulk_segments: deque[tuple[memoryview, int]] = deque()
        self._received_count = 0
        self._unreported_bytes = 0
        self._is_next_frame_urgent = False
        self._received_segments: tuple[list[bytes | memoryview], ...] = ([], [])
        """Of the incomplete control batch and the incomplete bulk batch."""

    @property
    def is_acknowledgement_due(self) -> bool:
        return self._unreported_bytes > ACKNOWLEDGEMENT_BYTES

    @property
    def has_bulk_segments(self) -> bool:
        return bool(self._bulk_segments)

    def append_message(self, message: Struct) -> None:
        self._control_writer.append_message(message)

    def take_control_frames(self) -> list[bytes | bytearray]:
        frames: list[bytes | bytearray] = []
        for batch in self._control_writer.take_batches():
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

    def take_bulk_frame(self, segment_bytes: int, compressor: Compressor | None) -> bytearray | None:
        """Return the next frame of what bulk_writer has encoded, if there is any."""
        if not self._bulk_segments:
            batches = self.bulk_writer.take_batches()
            if compressor is None and len(batches) == 1 and len(batches[0]) <= segment_bytes:
                return self._finish_frame(batches[0], _IS_BULK | _IS_LAST_SEGMENT)
            for batch in batches:
                self._bulk_segments += _split_batch(batch, segment_bytes)
            if not batches:
                return None
        segment, flags = self._bulk_segments.popleft()
        if compressor is not None and (data := compressor.compress_segment(segment)) is not None:
            return self._make_frame(data, flags | _IS_BULK | _IS_COMPRESSED)
        return self._make_frame(segment, flags | _IS_BULK)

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
            self.unacknowledged_bytes -= len(frames.popleft())
        if flags & _IS_ACKNOWLEDGEMENT:
            return None
        self._unreported_bytes += len(frame) + ACKNOWLEDGEMENT_BYTES * self._is_next_frame_urgent
        self._is_next_frame_urgent = False
        if number < self._received_count:
            return None
        self._received_count += 1
        segment = frame[_HEADER.size :]
        segments = self._received_segments[bool(flags & _IS_BULK)]
        if flags & _IS_LAST_SEGMENT and not segments and not flags & _IS_COMPRESSED:
            return segment
        if flags & _IS_COMPRESSED:
            segments.append(decompress_segment(segment))
        else:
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
        self.unacknowledged_bytes += len(frame)
        return frame


def _split_batch(batch: bytearray, max_bytes: int) -> list[tuple[memoryview, int]]:
    """Return (segment, flags) for segments of equal size."""
    data = memoryview(batch)[_PREFIX.size :]
    step = -(-len(data) // -(-len(data) // max_bytes))
    return [
        (data[start : start + step], _IS_LAST_SEGMENT if start + step >= len(data) else 0)
        for start in range(0, len(data), step)
    ]
