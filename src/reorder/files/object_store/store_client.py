"""Adds to a zarr Store what its interface lacks: the versions of objects, copies and conditional writes.

The libraries below the store handle credentials and retries.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Hashable, Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from zarr.abc.store import ByteRequest, Store
from zarr.core.buffer import default_buffer_prototype
from zarr.core.buffer.cpu import Buffer
from zarr.storage import MemoryStore

from reorder.files.backend_source import ReaderIdentity, identify_reader
from reorder.files.http_requests import FileSample
from reorder.files.locations import join_key
from reorder.files.object_store.event_loop import run_all, run_concurrently, wait_for
from reorder.files.object_store.key_ranges import KeyRanges
from reorder.files.zarr_keys import NODE_METADATA_NAMES, is_foreign_entry
from reorder.primitives import block_store
from reorder.primitives.public_pickles import remove_credentials

_VERSION_FIELDS = ("ETag", "etag", "e_tag", "generation", "mtime", "last_modified", "Last-Modified")
_CREATE_RETRY_SECONDS = (0.1, 0.5, 2.0)


class ObjectInfo(NamedTuple):
    size: int | None
    version: str
    """Changes with the contents. Empty if the store does not tell."""
    modification_time: float | None = None
    """Only in a listing, by a client that implements read_server_time."""


class Upload(NamedTuple):
    """A multipart upload, which is invisible until it is completed."""

    id: str
    token: str
    """Is stored with the object, and so tells whether this upload has been completed."""
    part_tags: tuple[str, ...] = ()


class NodeContents(NamedTuple):
    """What is at the prefix of a Zarr array or group."""

    names: list[str]
    documents: dict[str, bytes | None]
    """By the keys of NODE_METADATA_NAMES."""

    @property
    def has_entries(self) -> bool:
        """An empty listing alone does not prove that there is no node."""
        return not all(map(is_foreign_entry, self.names)) or any(self.documents.values())


def make_object_info(fields: Any, modification_time: float | None = None) -> ObjectInfo:
    size = fields.get("size", fields.get("Size"))
    for name in _VERSION_FIELDS:
        if version := fields.get(name):
            return ObjectInfo(size, str(version).strip('"'), modification_time)
    return ObjectInfo(size, "", modification_time)


class StoreClient:
    """For any store. Only the presence of an object is known, and other processes may not write."""

    is_writable_by_tasks = False
    has_uploads = False
    has_samples = False
    """Whether read_sample is implemented."""
    has_validator_versions = False
    """Whether a version from read_with_version is an encoded Validator."""
    has_range_listings = False
    """Whether list_key_ranges uses its ranges."""
    has_server_copies = False
    """Whether copy_object is one request, which fails once its source is gone."""
    has_unique_versions = False
    """Whether no version recurs, and the service checks the condition of delete_versions."""
    has_complete_versions = True
    """Whether every change of an object changes the version that list_objects has returned for it."""

    def __init__(self, store: Store) -> None:
        self.store = store

    @property
    def stages_uploads(self) -> bool:
        """Whether tasks stage chunks as multipart uploads, instead of objects that the plan copies."""
        return self.has_uploads

    @property
    def has_exact_listings(self) -> bool:
        """Some services with the interface of S3 omit objects for a while after a deletion."""
        return not self.get_url().startswith("s3://")

    def get_url(self, key: str = "") -> str:
        return join_key(f"{type(self.store).__name__.lower()}://{self._get_root()}", key)

    def get_service_key(self) -> Hashable | None:
        """Return a key that identifies the endpoint, the credentials and the bucket, if those are known."""
        return None

    def _get_root(self) -> str:
        return remove_credentials(str(getattr(self.store, "path", "store")))

    @property
    def is_readable_by_tasks(self) -> bool:
        return self.store.read_only and not isinstance(self.store, MemoryStore)

    def identify_files(self) -> ReaderIdentity | None:
        """Fingerprint the local files that the store names. None if the versions cover all that it reads."""
        return None if self.is_writable_by_tasks else identify_reader(self.store)

    def find_local_file(self, key: str) -> str | None:
        """Return the path of the local file that holds an object, if the store names one."""
        return None

    def find_remote_file(self, key: str) -> str | None:
        """Likewise return the URL of a file that this program could overwrite."""
        return None

    def move_root(self, relative_path: str) -> "StoreClient | None":
        """Return the client of a prefix, or of the parent for "..". None if this store cannot reach it."""
        return None

    def get_metadata_store(self) -> Store:
        """Return a store with the same objects, whose options suit reads of small ones."""
        return self.store

    def invalidate_cache(self) -> None:
        """Make later calls of the store see the present objects."""

    async def read_object(self, key: str, byte_range: ByteRequest | None = None) -> bytes | None:
        buffer = await self.store.get(key, default_buffer_prototype(), byte_range)
        return None if buffer is None else buffer.to_bytes()

    async def read_with_version(
        self, key: str, byte_range: ByteRequest | None
    ) -> tuple[bytes | None, str | None]:
        """Also return the version that was read, if the same response tells it."""
        return await self.read_object(key, byte_range), None

    async def read_sample(self, key: str) -> FileSample | None:
        """Return None if the object is absent."""
        raise NotImplementedError

    async def read_server_time(self, key: str) -> int | None:
        """Return the present time on the clock that dates the objects, if known. key names one of them."""
        return (
            sample.server_time or None
            if self.has_samples and (sample := await self.read_sample(key))
            else None
        )

    async def write_object(self, key: str, data: bytes) -> None:
        await self.store.set(key, Buffer.from_bytes(data))

    async def delete_objects(self, keys: Collection[str]) -> None:
        await run_concurrently(self.store.delete, keys)

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        """Return the objects below prefix, by their names relative to it."""
        prefix += "/" if prefix else ""
        return {
            key.removeprefix(prefix): ObjectInfo(None, "") async for key in self.store.list_prefix(prefix)
        }

    async def list_key_ranges(self, prefix: str, key_ranges: KeyRanges) -> dict[str, ObjectInfo]:
        """Like list_objects, with concurrent requests for key_ranges if the service has them."""
        return await self.list_objects(prefix)

    async def list_names(self, prefix: str) -> list[str]:
        """Return the names of the objects and prefixes that are directly below prefix."""
        return [name async for name in self.store.list_dir(prefix)]

    async def read_node_contents(self, prefix: str) -> NodeContents:
        keys = [join_key(prefix, name) for name in NODE_METADATA_NAMES]
        names, *documents = await run_all(self.list_names(prefix), *map(self.read_object, keys))
        return NodeContents(names, dict(zip(keys, documents, strict=True)))

    async def has_root_entries(self) -> bool:
        return (await self.read_node_contents("")).has_entries

    async def read_version(self, key: str) -> str:
        """Raise FileNotFoundError if the store reports that the object is absent."""
        return ""

    async def delete_versions(self, versions: Mapping[str, str]) -> None:
        """Delete each object that still has its version, or whose version is given as empty.

        Here the check is a separate request.
        """

        async def delete_version(key: str) -> None:
            with suppress(FileNotFoundError):
                if not versions[key] or await self.read_version(key) == versions[key]:
                    await self.store.delete(key)

        await run_concurrently(delete_version, versions)

    async def copy_object(self, source_key: str, destination_key: str) -> None:
        """Return once the copy is complete, or raise FileNotFoundError.

        The bytes pass through this process, because the copy of a service such as Azure may still be pending
        when its request returns, and may leave an empty object.
        """
        if (data := await self.read_object(source_key)) is None:
            raise FileNotFoundError(source_key)
        await self.write_object(destination_key, data)

    async def create_object(self, key: str, data: bytes) -> None:
        """Write an object, or raise if it exists."""
        raise NotImplementedError

    async def create_or_read(self, key: str, data: bytes) -> bytes:
        """Write an object unless it exists, and return its contents.

        An error does not tell whether the request took effect, because the library may have retried it.
        """
        delays = list(_CREATE_RETRY_SECONDS)
        while True:
            try:
                await self.create_object(key, data)
            except PermissionError:
                raise
            except OSError as error:
                if (contents := await self.read_object(key)) is not None:
                    return contents
                if not isinstance(error, FileExistsError):
                    if not delays:
                        raise
                    await asyncio.sleep(delays.pop(0))
            else:
                return data

    # The blocking methods are for large bodies. Call them in any thread but that of the event loop.

    def download_object(self, key: str, byte_range: ByteRequest | None) -> tuple[bytes | None, str | None]:
        """Like read_with_version."""
        return wait_for(self.read_with_version(key, byte_range))

    def download_ranges(self, ranges: Sequence[block_store.RangeRead]) -> bool:
        """Fill the buffers of bytes with one request, or return False and leave that to read_object.

        All have one key, and each begins at or after the end of the previous one.
        """
        return False

    def upload_object(self, key: str, buffers: Sequence[block_store.Buffer]) -> None:
        """Like write_object."""
        wait_for(self.write_object(key, b"".join(buffers)))

    def upload_new_object(self, key: str, buffers: Sequence[block_store.Buffer]) -> bool:
        """Like create_or_read, but return whether the object has the bytes of buffers."""
        return wait_for(self.create_or_read(key, data := b"".join(buffers))) == data

    # A client with has_uploads implements the remaining methods.

    async def begin_upload(self, key: str) -> Upload:
        raise NotImplementedError

    def upload_part(
        self, key: str, upload: Upload, number: int, buffers: Sequence[block_store.Buffer]
    ) -> str:
        """Block until the part is stored, and return its tag."""
        raise NotImplementedError

    async def confirm_uploads(
        self, uploads: Mapping[str, Upload], other_uploads: dict[str, str] | None = None
    ) -> bool:
        """Return False if the service reports that one no longer exists.

        other_uploads receives, by id, the key of each further listed upload to one of the same keys.
        """
        return not uploads

    async def complete_uploads(
        self, uploads: Mapping[str, Upload], complete_upload: Callable[[str], Awaitable[object]]
    ) -> None:
        """Complete each of uploads, or call complete_upload with its key, also after a request has failed."""
        await run_concurrently(complete_upload, uploads)

    async def complete_upload(self, key: str, upload: Upload) -> None:
        """Raise FileNotFoundError if upload neither exists nor has produced the present object."""
        raise NotImplementedError

    async def is_upload_completed(self, key: str, upload: Upload) -> bool:
        """Return whether upload has produced the present object. Raise FileNotFoundError if there is none."""
        raise NotImplementedError

    async def abort_upload(self, key: str, upload: Upload) -> None:
        """Has no effect on an upload that was completed."""
