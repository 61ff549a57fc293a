"""The block store on an object store, and the function that opens a block store of either kind."""

import errno
import os
import pickle
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, Self

from zarr.abc.store import RangeByteRequest

from reorder.files.locations import resolve_location
from reorder.files.object_store.clients import make_client
from reorder.files.object_store.credentials import pack_source
from reorder.files.object_store.event_loop import run_concurrently, run_in_threads, wait_for
from reorder.files.object_store.range_groups import group_ranges
from reorder.files.object_store.store_client import StoreClient
from reorder.primitives.block_store import BlockStore, Buffer, DirectoryBlockStore, RangeRead
from reorder.primitives.payload import Payload
from reorder.primitives.public_pickles import make_public_pickle
from reorder.primitives.s3_variables import add_s3_variables_to_pickle

_UNSATISFIABLE_RANGE_STATUS = 416
_INSUFFICIENT_STORAGE_STATUS = 507
_CLIENT_PACKAGES = {"aiobotocore", "aiohttp", "azure", "botocore", "gcsfs", "google", "obstore", "urllib3"}
"""Their errors of a connection or a service are no OSError."""


def _is_store_full(error: BaseException) -> bool:
    """Services without status 507 have a code such as QuotaExceeded or XMinioAdminBucketQuotaExceeded."""
    response = getattr(error, "response", None) or getattr(error.__cause__, "response", None)
    return isinstance(response, dict) and (
        response.get("ResponseMetadata", {}).get("HTTPStatusCode") == _INSUFFICIENT_STORAGE_STATUS
        or str(response.get("Error", {}).get("Code")).endswith("QuotaExceeded")
    )


class ObjectBlockStore(BlockStore):
    """Stored descriptions name this class. An acknowledged write is durable, so sync has no effect.

    Its pickle has the credentials, and opens connections when it is loaded. Send it with pack_payload.
    """

    is_remote = True

    def __init__(self, client: StoreClient) -> None:
        self._client = client
        self.url = client.get_url()

    def remove_credentials(self) -> Self:
        if (data := make_public_pickle(pickle.dumps(self))) is None:
            raise ValueError(f"url={self.url!r} cannot be stored without its credentials")
        store: Self = pickle.loads(data)
        return store

    def add_credentials(self) -> Self:
        store: Self = pickle.loads(add_s3_variables_to_pickle(pickle.dumps(self)))
        return store

    def pack_payload(self, value: object) -> Payload:
        return pack_source(value)

    @contextmanager
    def _translate_errors(self, key: str = "") -> Iterator[None]:
        """Raise the errors of the store as OSError with a filename, and with ENOSPC if it is full."""
        url = self.get_url(key) if key else self.url
        try:
            yield
        except Exception as error:
            if _is_store_full(error):
                raise OSError(errno.ENOSPC, f"the store is full: {error}", url) from error
            if isinstance(error, OSError):
                if error.errno is not None:
                    error.filename = error.filename or url
            elif type(error).__module__.partition(".")[0] in _CLIENT_PACKAGES:
                raise OSError(errno.EIO, f"{type(error).__name__}: {error}", url) from error
            raise

    def put_object(self, key: str, buffers: Iterable[Buffer], *, sync: bool = True) -> None:
        buffers = list(buffers)
        with self._translate_errors(key):
            self._client.upload_object(key, buffers)

    def create_object(self, key: str, buffers: Iterable[Buffer], *, sync: bool = True) -> bool:
        buffers = list(buffers)
        with self._translate_errors(key):
            return self._client.upload_new_object(key, buffers)

    def read_objects(self, keys: Sequence[str]) -> list[bytes | None]:
        contents: dict[str, bytes | None] = {}

        async def read_object(key: str) -> None:
            contents[key] = await self._client.read_object(key)

        with self._translate_errors():
            wait_for(run_concurrently(read_object, set(keys)))
        return [contents[key] for key in keys]

    def read_ranges(self, ranges: Sequence[RangeRead]) -> None:
        with self._translate_errors():
            run_in_threads(self._read_group, group_ranges(ranges))

    def _read_group(self, group: Sequence[RangeRead]) -> None:
        if self._client.download_ranges(group):
            return
        key, start, stop = group[0][0], group[0][1], group[-1][1] + len(group[-1][2])
        try:
            data = wait_for(self._client.read_object(key, RangeByteRequest(start, stop)))
        except OSError as error:
            metadata = getattr(error.__cause__, "response", {}).get("ResponseMetadata", {})
            if metadata.get("HTTPStatusCode") != _UNSATISFIABLE_RANGE_STATUS:
                raise
            data = b""
        if data is None:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), self.get_url(key))
        if len(data) != stop - start:
            raise self._make_truncation_error(key, stop)
        for _, offset, buffer in group:
            buffer[:] = memoryview(data)[offset - start : offset - start + len(buffer)]

    def list_objects(self, prefix: str = "") -> dict[str, int]:
        with self._translate_errors(prefix):
            return {key: info.size or 0 for key, info in wait_for(self._client.list_objects(prefix)).items()}

    def list_names(self, prefix: str = "") -> list[str]:
        self._client.invalidate_cache()
        with self._translate_errors(prefix):
            return wait_for(self._client.list_names(prefix))

    def delete_objects(self, keys: Collection[str]) -> None:
        with self._translate_errors():
            wait_for(self._client.delete_objects(keys))


def open_block_store(url: Any, storage_options: Mapping[str, Any] | None = None) -> BlockStore:
    """url is a path, a URL of fsspec or a zarr Store. This sends no request, and creates nothing."""
    location, prefix = resolve_location(url, storage_options)
    if isinstance(location, str):
        return DirectoryBlockStore(os.path.join(location, prefix).rstrip("/"))
    root_client = make_client(location)
    client = root_client.move_root(prefix) if prefix else root_client
    if client is None or not client.is_writable_by_tasks:
        raise ValueError(
            f"url={root_client.get_url(prefix)!r} is not a store that the nodes can write; use a directory "
            "on a shared file system, or an object store such as s3://"
        )
    return ObjectBlockStore(client)
