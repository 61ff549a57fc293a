"""A child process that reads scratch on an object store for an executor.

A confined task cannot open a connection, and a user's function must not share its process with the
imports and threads of a client library. A read has no effect, so the child may perform it for any task.
See journal/decisions/s3-transfers.md.
"""

import copy
import gc
import mmap
import os
import pickle
import socket
import threading
import warnings
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

from reorder.linux import request_kill_on_parent_exit
from reorder.primitives.block_store import RangeRead
from reorder.primitives.expressions import Source
from reorder.primitives.network_access import network_access
from reorder.primitives.remote import load_remote_source
from reorder.primitives.scratch_arrays import ScratchArray, iterate_scratch_sources
from reorder.primitives.stage import Stage

SHARED_BYTES = 16 << 20
"""The child receives at most this much at once, with concurrent requests."""
REMOTE_MARKER = load_remote_source.__name__.encode()

_Range = tuple[str, int, int]
"""The key, the offset and the length."""


def reads_remote_scratch(stage: Stage) -> bool:
    sources: Iterator[Source] = (
        source for operand in stage.operands for source in iterate_scratch_sources(operand.expression)
    )
    return any(REMOTE_MARKER in source.source.data for source in sources)


class _Channel:
    """Uses send and recv, which do not count as a function's reads of files."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection

    def send_message(self, message: object) -> None:
        data = pickle.dumps(message)
        self._connection.sendall(len(data).to_bytes(8) + data)

    def receive_message(self) -> Any:
        return pickle.loads(self._receive_bytes(int.from_bytes(self._receive_bytes(8))))

    def _receive_bytes(self, count: int) -> bytearray:
        data = bytearray()
        while len(data) < count:
            if not (part := self._connection.recv(count - len(data))):
                raise ConnectionResetError
            data += part
        return data


class ScratchReader:
    """The executor's end. Create it before the process is confined."""

    def __init__(self) -> None:
        executor_end, child_end = socket.socketpair()
        for end in (executor_end, child_end):
            end.settimeout(None)
        self._memory = memoryview(mmap.mmap(-1, SHARED_BYTES))
        self._channel, self._lock = _Channel(executor_end), threading.Lock()
        with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
            pid = os.fork()
        if not pid:
            try:
                executor_end.close()
                _serve_requests(_Channel(child_end), self._memory)
            finally:
                os._exit(1)
        child_end.close()

    def _call_child(self, data: bytes, ranges: list[_Range] | None) -> Any:
        try:
            self._channel.send_message((data, ranges))
            result = self._channel.receive_message()
        except BaseException:
            # The child has died, or its reply would be left over. A crash is no error of the task.
            os._exit(1)
        if isinstance(result, Exception):
            raise result
        return result

    def open_source(self, data: bytes) -> ScratchArray | None:
        """data is the pickle of a remote source. Return None unless that is an array in scratch."""
        if ScratchArray.__name__.encode() not in data:
            return None
        with self._lock:
            array: ScratchArray | None = self._call_child(data, None)
        if array is not None:
            store: Any = _RelayedStore(str(array.store), self, data)
            array.store = store
        return array

    def read_ranges(self, data: bytes, ranges: Sequence[RangeRead]) -> None:
        for batch in _split_batches(ranges):
            with self._lock:
                self._call_child(data, [(key, offset, len(buffer)) for key, offset, buffer in batch])
                position = 0
                for _, _, buffer in batch:
                    buffer[:] = self._memory[position : (position := position + len(buffer))]


@dataclass(frozen=True)
class _RelayedStore:
    """The part of BlockStore that reading a ScratchArray uses."""

    url: str
    reader: ScratchReader
    source_data: bytes
    is_remote = True

    def read_ranges(self, ranges: Sequence[RangeRead]) -> None:
        self.reader.read_ranges(self.source_data, ranges)


def _split_batches(ranges: Sequence[RangeRead]) -> Iterator[list[RangeRead]]:
    """Yield ranges of bytes with at most SHARED_BYTES in all."""
    batch, free_bytes = list[RangeRead](), SHARED_BYTES
    for key, offset, buffer in ranges:
        for start in range(0, buffer.nbytes, SHARED_BYTES):
            if len(part := buffer.cast("B")[start : start + SHARED_BYTES]) > free_bytes:
                yield batch
                batch, free_bytes = [], SHARED_BYTES
            batch.append((key, offset + start, part))
            free_bytes -= len(part)
    if batch:
        yield batch


def _serve_requests(channel: _Channel, memory: memoryview) -> None:
    request_kill_on_parent_exit()
    gc.freeze()
    null = os.open(os.devnull, os.O_WRONLY)
    for descriptor in (1, 2):  # They are the output of the executor's task.
        os.dup2(null, descriptor)
    network_access.can_move_task = False
    load_source = lru_cache(maxsize=16)(load_remote_source)
    while True:
        data, ranges = channel.receive_message()
        try:
            result = _handle_request(load_source(data), ranges, memory)
        except Exception as error:
            # The executor must not import the library that defines the error.
            is_known = type(error).__module__ in ("builtins", "reorder.errors")
            result = error if is_known else OSError(f"{type(error).__name__}: {error}")
        channel.send_message(result)


def _handle_request(source: Any, ranges: list[_Range] | None, memory: memoryview) -> object:
    """Without ranges, return source with the URL in place of its store."""
    if ranges is None:
        if not isinstance(source, ScratchArray):
            return None
        description: Any = copy.copy(source)
        description.store = source.store.url
        return description
    position, reads = 0, []
    for key, offset, length in ranges:
        reads.append((key, offset, memory[position : (position := position + length)]))
    source.store.read_ranges(reads)
    return None
