"""Carries a TaskResult from an executor to its node.

    message length (8 bytes) | attachment length (8) | message | attachments

A large output follows the message as an attachment, so that only the kernel copies it. The message has its
length in its place.
"""

import mmap
import socket
import struct

from msgspec import msgpack

from reorder.executor.messages import TaskResult
from reorder.protocol.bulk import MAX_REMOTE_INLINE_BYTES

FIRST_READ_BYTES = 1 << 16

_HEADER = struct.Struct("<QQ")
_encode_result = msgpack.Encoder().encode
_decode_result = msgpack.Decoder(TaskResult).decode


def send_result_frame(connection: socket.socket, result: TaskResult) -> None:
    """This changes result.outputs."""
    attachments = []
    for index, (channel, data) in enumerate(result.outputs):
        if isinstance(data, bytes) and len(data) > MAX_REMOTE_INLINE_BYTES:
            attachments.append(data)
            result.outputs[index] = (channel, len(data))
    message = _encode_result(result)
    connection.sendall(_HEADER.pack(len(message), sum(map(len, attachments))) + message)
    for data in attachments:
        connection.sendall(data)


class ResultFrameReader:
    """An executor sends one frame per request, so a read never passes the end of a frame."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._prefix = b""
        self._frame = self._unfilled = memoryview(b"")

    def receive_result(self) -> TaskResult | None:
        """Read once, and return the result if it is complete. Raise ConnectionError if none can arrive."""
        if self._unfilled:
            byte_count = self._connection.recv_into(self._unfilled)
            self._unfilled = self._unfilled[byte_count:]
        else:
            byte_count = len(data := self._connection.recv(FIRST_READ_BYTES))
            self._prefix += data
            if len(self._prefix) >= _HEADER.size:
                self._start_frame()
        if not byte_count:
            raise ConnectionResetError("the executor has closed its connection")
        if self._unfilled or not self._frame:
            return None
        frame = self._frame
        self._frame = self._unfilled = memoryview(b"")
        return _decode_frame(frame)

    def _start_frame(self) -> None:
        prefix, self._prefix = self._prefix, b""
        frame_bytes = _HEADER.size + sum(_HEADER.unpack_from(prefix))
        if frame_bytes == len(prefix):
            self._frame = memoryview(prefix)
            return
        try:
            # NumPy would request huge pages, which a virtual machine often has to fault in from its host.
            memory = mmap.mmap(-1, frame_bytes, flags=mmap.MAP_PRIVATE)
            memory.madvise(mmap.MADV_DONTFORK)  # A transfer process often starts for this very result.
            self._frame = memoryview(memory)
            self._frame[: len(prefix)] = prefix
        except (OSError, OverflowError, ValueError):  # A task may have written to the descriptor.
            raise ConnectionAbortedError(f"cannot receive a result of frame_bytes={frame_bytes}") from None
        self._unfilled = self._frame[len(prefix) :]


def _decode_frame(frame: memoryview) -> TaskResult:
    offset = _HEADER.size + _HEADER.unpack_from(frame)[0]
    result = _decode_result(frame[_HEADER.size : offset])
    for index, (channel, length) in enumerate(result.outputs if offset < len(frame) else ()):
        if isinstance(length, int):
            result.outputs[index] = (channel, frame[offset : offset + length])
            offset += length
    return result
