"""A child process that reads scratch on an object store for an executor.

A confined task cannot open a connection, and a user's function must not share its process with the
imports and threads of a client library. A read has no effect, so the child may perform it for any task.
It loads its stores before any task has run, and afterwards accepts only keys and ranges.
See journal/decisions/s3-transfers.md.
"""

import gc
import io
import mmap
import os
import pickle
import reprlib
import socket
import threading
import warnings
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, Self

from msgspec import msgpack

from reorder.linux import request_kill_on_parent_exit
from reorder.primitives.block_store import RangeRead
from reorder.primitives.network_access import network_access
from reorder.primitives.remote import load_remote_source
from reorder.primitives.scratch_arrays import ScratchArray, iterate_scratch_sources
from reorder.primitives.scratch_layout import ScratchLayout
from reorder.primitives.stage import Stage

SHARED_BYTES = 16 << 20
"""The child receives at most this much at once, with concurrent requests."""
REMOTE_MARKER = load_remote_source.__name__.encode()

_Request = tuple[int, list[tuple[str, int, int]]]
"""The index of a store, and the key, the offset and the length of each range."""


class _Placeholder:
    """Records how a pickle would build an object, so that equal stores have equal representations."""

    steps: list[Any]

    def __new__(cls, *arguments: Any, **options: Any) -> Self:
        instance = super().__new__(cls)
        instance.steps = [cls.__name__, arguments, options]
        return instance

    def __call__(self, *arguments: Any) -> "_Placeholder":
        return _Placeholder(self, *arguments)

    def _record_step(self, *arguments: Any) -> None:
        self.steps.append(arguments)

    __setstate__ = __setitem__ = append = extend = _record_step

    @reprlib.recursive_repr()
    def __repr__(self) -> str:
        return repr(self.steps)


class _DescriptionUnpickler(pickle.Unpickler):
    """Loads an array in scratch with a placeholder as its store, and imports nothing."""

    def find_class(self, module_name: str, name: str) -> Any:
        if name == load_remote_source.__name__:
            return _load_description
        known_types = {item.__name__: item for item in (ScratchArray, ScratchLayout)}
        return known_types.get(name) or type(f"{module_name}.{name}", (_Placeholder,), {})


def _load_description(data: bytes) -> Any:
    return _DescriptionUnpickler(io.BytesIO(data)).load()


@lru_cache(maxsize=64)
def _get_store_key(data: bytes) -> str:
    return repr(_load_description(data).store)


def find_remote_stores(stage: Stage) -> dict[str, bytes]:
    """Return the pickle of one array for each object store whose scratch stage reads."""
    pickles = (
        leaf.source.data for item in stage.operands for leaf in iterate_scratch_sources(item.expression)
    )
    return {_get_store_key(data): data for data in pickles if REMOTE_MARKER in data}


class _Channel:
    """Uses send and recv, which do not count as a function's reads of files."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection

    def send_message(self, data: bytes) -> None:
        self._connection.sendall(len(data).to_bytes(8) + data)

    def receive_message(self) -> bytearray:
        return self._receive_bytes(int.from_bytes(self._receive_bytes(8)))

    def _receive_bytes(self, count: int) -> bytearray:
        data = bytearray()
        while len(data) < count:
            if not (part := self._connection.recv(count - len(data))):
                raise ConnectionResetError
            data += part
        return data


class ScratchReader:
    """The executor's end. Create it before the process is confined."""

    def __init__(self, stores: dict[str, bytes]) -> None:
        """stores is a result of find_remote_stores."""
        self.store_keys = list(stores)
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
                _serve_requests(_Channel(child_end), self._memory, list(stores.values()))
            finally:
                os._exit(1)
        child_end.close()

    def _call_child(self, request: _Request) -> str:
        """Return the URL of the store."""
        try:
            self._channel.send_message(msgpack.encode(request))
            result: str | Exception = pickle.loads(self._channel.receive_message())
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
        array = _load_description(data)
        if not isinstance(array, ScratchArray) or (key := _get_store_key(data)) not in self.store_keys:
            return None
        with self._lock:
            url = self._call_child((store_index := self.store_keys.index(key), []))
        store: Any = _RelayedStore(url, self, store_index)
        array.store = store
        return array

    def read_ranges(self, store_index: int, ranges: Sequence[RangeRead]) -> None:
        for batch in _split_batches(ranges):
            with self._lock:
                self._call_child((store_index, [(key, offset, len(buffer)) for key, offset, buffer in batch]))
                position = 0
                for _, _, buffer in batch:
                    buffer[:] = self._memory[position : (position := position + len(buffer))]


@dataclass(frozen=True)
class _RelayedStore:
    """The part of BlockStore that reading a ScratchArray uses."""

    url: str
    reader: ScratchReader
    store_index: int
    is_remote = True

    def read_ranges(self, ranges: Sequence[RangeRead]) -> None:
        self.reader.read_ranges(self.store_index, ranges)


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


def _serve_requests(channel: _Channel, memory: memoryview, array_pickles: list[bytes]) -> None:
    request_kill_on_parent_exit()
    gc.freeze()
    null = os.open(os.devnull, os.O_WRONLY)
    for descriptor in (1, 2):  # They are the output of the executor's task.
        os.dup2(null, descriptor)
    network_access.can_move_task = False
    load_array = lru_cache(pickle.loads)
    while True:
        store_index, ranges = msgpack.decode(channel.receive_message(), type=_Request)
        position, reads = 0, []
        for key, offset, length in ranges:
            reads.append((key, offset, memory[position : (position := position + length)]))
        try:
            store = load_array(array_pickles[store_index]).store
            store.read_ranges(reads)
            result = store.url
        except Exception as error:
            # The executor must not import the library that defines the error.
            is_known = type(error).__module__ in ("builtins", "reorder.errors")
            result = error if is_known else OSError(f"{type(error).__name__}: {error}")
        channel.send_message(pickle.dumps(result))
