"""The executor's end of the channel to a relay, which reads and writes scratch on an object store for it."""

import gc
import io
import os
import pickle
import reprlib
import socket
import threading
import warnings
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import lru_cache
from itertools import chain
from typing import Any, Self

from msgspec import msgpack

from reorder.executor.relay_server import (
    Channel,
    ChannelSettings,
    CreateRequest,
    ReadRequest,
    prepare_relay_process,
    serve_channel,
)
from reorder.primitives.block_store import Buffer, RangeRead
from reorder.primitives.remote import load_remote_source
from reorder.primitives.scratch_arrays import ScratchArray, iterate_scratch_sources
from reorder.primitives.scratch_layout import ScratchLayout
from reorder.primitives.stage import Stage

REMOTE_MARKER = load_remote_source.__name__.encode()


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
    """Return the pickle of one array for each object store whose scratch stage reads or writes."""
    pickles = [
        leaf.source.data for item in stage.operands for leaf in iterate_scratch_sources(item.expression)
    ]
    if stage.writes_scratch and stage.kernel is not None and REMOTE_MARKER in stage.kernel.data:
        pickles.append(stage.kernel.load().args[0])  # See ScratchArray.pack_writer.
    return {_get_store_key(data): data for data in pickles if REMOTE_MARKER in data}


class RelayClient:
    """Create it before the process is confined."""

    def __init__(
        self,
        stores: dict[str, bytes],
        may_write: bool,
        working_directory: bytes,
        shared_relay: socket.socket | None,
    ) -> None:
        """stores is a result of find_remote_stores. Without shared_relay, a child of this process serves."""
        self._store_keys = list(stores)
        executor_end, relay_end = socket.socketpair()
        self._channel, self._lock = Channel(executor_end), threading.Lock()
        with relay_end:
            if shared_relay is None:
                _fork_relay(executor_end, relay_end)
            else:
                socket.send_fds(shared_relay, [b"\0"], [relay_end.fileno()])
        settings = ChannelSettings(list(stores.items()), may_write, working_directory)
        with self._use_channel() as channel:
            channel.send_message(msgpack.encode(settings))

    @contextmanager
    def _use_channel(self) -> Iterator[Channel]:
        try:
            with self._lock:
                yield self._channel
        except BaseException:
            # The relay has died, or its reply would be left over. A crash is no error of the task.
            os._exit(1)

    def open_source(self, data: bytes) -> ScratchArray | None:
        """data is the pickle of a remote source. Return None unless that is an array in scratch."""
        if ScratchArray.__name__.encode() not in data:
            return None
        array = _load_description(data)
        if not isinstance(array, ScratchArray) or (key := _get_store_key(data)) not in self._store_keys:
            return None
        url = self.read_ranges(store_index := self._store_keys.index(key), [])
        store: Any = _RelayedStore(url, self, store_index)
        array.store = store
        return array

    def read_ranges(self, store_index: int, ranges: Sequence[RangeRead]) -> str:
        """Return the URL of the store."""
        request = ReadRequest(store_index, [(key, offset, buffer.nbytes) for key, offset, buffer in ranges])
        with self._use_channel() as channel:
            channel.send_message(msgpack.encode(request))
            result: str | Exception = pickle.loads(channel.receive_message())
            for _, _, buffer in () if isinstance(result, Exception) else ranges:
                channel.fill_buffer(buffer.cast("B"))
        if isinstance(result, Exception):
            raise result
        return result

    def create_object(self, store_index: int, key: str, header: bytearray, buffers: Iterable[Buffer]) -> bool:
        with self._use_channel() as channel:
            channel.send_message(msgpack.encode(CreateRequest(store_index, key)))
            for buffer in chain((item for item in buffers if item), (b"", header)):
                channel.send_message(buffer)
            result: bool | Exception = pickle.loads(channel.receive_message())
        if isinstance(result, Exception):
            raise result
        return result


@dataclass(frozen=True)
class _RelayedStore:
    """The part of BlockStore that a ScratchArray uses."""

    url: str
    client: RelayClient
    store_index: int
    is_remote = True

    def read_ranges(self, ranges: Sequence[RangeRead]) -> None:
        self.client.read_ranges(self.store_index, ranges)

    def check_prefix(self, prefix: str) -> None:
        """An object store has no directory that a host could lack."""

    def create_object_with_header(self, key: str, header: bytearray, buffers: Iterable[Buffer]) -> bool:
        return self.client.create_object(self.store_index, key, header, buffers)


def _fork_relay(executor_end: socket.socket, relay_end: socket.socket) -> None:
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
        if os.fork():
            return
    try:
        executor_end.close()
        gc.freeze()
        null = os.open(os.devnull, os.O_WRONLY)
        for descriptor in (1, 2):  # They are the output of the executor's task.
            os.dup2(null, descriptor)
        prepare_relay_process()
        serve_channel(relay_end)
    finally:
        os._exit(1)
