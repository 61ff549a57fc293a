"""Encoding of messages into batches. A batch is one msgpack array, which the receiver decodes in one call."""

import struct

import msgspec

BATCH_BYTES = 64 << 10
"""A batch that has reached this size takes no further message."""

_ARRAY_HEADER = struct.Struct(">BI")
_MSGPACK_ARRAY_32 = 0xDD
_encode_into = msgspec.msgpack.Encoder().encode_into


class BatchWriter:
    """Encodes each message at once, so that the caller may reuse its buffers.

    Each batch starts with prefix_bytes of free space, so that it can become a frame without a copy.
    """

    __slots__ = ("_batch", "_message_count", "_prefix_bytes", "finished_batches")

    def __init__(self, prefix_bytes: int) -> None:
        self.finished_batches: list[bytearray] = []
        self._prefix_bytes = prefix_bytes
        self._batch = bytearray(prefix_bytes + _ARRAY_HEADER.size)
        self._message_count = 0

    def append_message(self, message: msgspec.Struct) -> None:
        """If message cannot be encoded, raise and append nothing."""
        batch = self._batch
        start = len(batch)
        try:
            try:
                _encode_into(message, batch, start)
            except UnicodeEncodeError:
                values = msgspec.to_builtins(message, builtin_types=(bytes, bytearray, memoryview))
                _encode_into(_escape_surrogates(values), batch, start)
        except BaseException:
            del batch[start:]
            raise
        self._message_count += 1
        if len(batch) >= BATCH_BYTES:
            self._finish_batch()

    def take_batches(self) -> list[bytearray]:
        if self._message_count:
            self._finish_batch()
        batches, self.finished_batches = self.finished_batches, []
        return batches

    def _finish_batch(self) -> None:
        _ARRAY_HEADER.pack_into(self._batch, self._prefix_bytes, _MSGPACK_ARRAY_32, self._message_count)
        self.finished_batches.append(self._batch)
        self._batch = bytearray(self._prefix_bytes + _ARRAY_HEADER.size)
        self._message_count = 0


def _escape_surrogates(value: object) -> object:
    """Text that came from a file name or a task can hold lone surrogates, which UTF-8 cannot encode."""
    if isinstance(value, str):
        return value.encode(errors="backslashreplace").decode()
    if isinstance(value, list | tuple):
        return [_escape_surrogates(item) for item in value]
    if isinstance(value, dict):
        return {_escape_surrogates(key): _escape_surrogates(item) for key, item in value.items()}
    return value
