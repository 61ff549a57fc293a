"""Files and Zarr stores behind simplecache or filecache, which return a copy without checking its source."""

import asyncio
import os
import secrets
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from datetime import datetime
from email.utils import parsedate_to_datetime
from functools import cached_property
from hashlib import sha256
from importlib import import_module
from pathlib import Path
from typing import Any

from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, SuffixByteRequest
from zarr.core.buffer import Buffer, BufferPrototype
from zarr.storage import FsspecStore

from reorder.files.posix.fingerprints import get_file_state
from reorder.files.request_errors import translate_request_errors

_TAG_FIELDS = ("ETag", "etag", "generation", "CRC")
_TIME_FIELDS = ("Last-Modified", "mtime")
MIN_AGE_SECONDS = 60.0
"""A younger file can change again without a new time, or a new ETag that is derived from it (RFC 9110)."""


def _is_validated(cache: Any) -> bool:
    """Return whether a file system caches whole files and was not given check_files=False."""
    return (
        any(base.__name__ == "WholeFileCacheFileSystem" for base in type(cache).__mro__)
        and cache.storage_options.get("check_files", True)
        and not cache.compression
    )


def validate_cache(store: FsspecStore) -> FsspecStore:
    if type(store) is FsspecStore and _is_validated(getattr(store.fs, "sync_fs", store.fs)):
        return ValidatedCacheStore(store.fs, store.read_only, store.path, store.allowed_exceptions)
    return store


def open_current_file(cache: Any, path: str, open_file: Callable[[], Any]) -> Any:
    """Return open_file(), which reads path through cache, after removing a copy of another version."""
    if not _is_validated(cache):
        return open_file()
    cache.fs.invalidate_cache(path)
    with translate_request_errors(path):
        version = _digest_version(cache.fs.info(path))
    copy_path = Path(cache.storage[-1], cache._mapper(cache._strip_protocol(path)))
    version_path = Path(cache.storage[-1], f"{sha256(path.encode()).hexdigest()}.version")
    # The record names the copy, which a program without this package may have replaced.
    with suppress(FileNotFoundError):
        if version is None or _read_entry(version_path, version, None) != _identify_copy(copy_path):
            copy_path.unlink()
    file = open_file()
    with suppress(FileNotFoundError):  # The copy may be in an earlier, read-only directory.
        version_path.write_bytes(_identify_copy(copy_path) + (version or b""))
    return file


def _identify_copy(path: Path) -> bytes:
    return repr(get_file_state(str(path))).encode()


class ValidatedCacheStore(FsspecStore):
    """Keeps its own entries in the directory of the cache.

    An entry ends with the digest of the version that it holds. An object without a version is not cached.
    """

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name != "origin"}

    @property
    def _cache(self) -> Any:
        return getattr(self.fs, "sync_fs", self.fs)

    @cached_property
    def origin(self) -> FsspecStore:
        inner = self._cache.fs
        if not inner.async_impl:
            wrapper_type = import_module("fsspec.implementations.asyn_wrapper").AsyncFileSystemWrapper
            inner = wrapper_type(inner, asynchronous=True)
        elif not inner.asynchronous:
            inner = type(inner)(*inner.storage_args, **{**inner.storage_options, "asynchronous": True})
        return FsspecStore(inner, True, self.path, self.allowed_exceptions)

    async def _read_version(self, path: str) -> bytes | None:
        """After an error, the request for the contents tells whether the object is absent."""
        inner = getattr(self.origin.fs, "sync_fs", self.origin.fs)
        inner.invalidate_cache(path)
        try:
            # An archive publishes its index of the members before it is complete, so no thread builds it.
            fields = await inner._info(path) if inner.async_impl else inner.info(path)
        except OSError:
            return None
        return None if "tar" in inner.protocol else _digest_version(fields)  # It may have constant times.

    async def get(
        self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        path = f"{self.path.rstrip('/')}/{key}" if self.path else key
        if (version := await self._read_version(path)) is not None:
            entry_path = Path(self._cache.storage[-1], f"{sha256(path.encode()).hexdigest()}.versioned")
            if (data := _read_entry(entry_path, version, byte_range)) is None:
                with suppress(FileNotFoundError):
                    await self._download_entry(path, entry_path, version)
                data = _read_entry(entry_path, version, byte_range)
            if data is not None:
                return prototype.buffer.from_bytes(data)
        if byte_range is None or "http" not in self.origin.fs.protocol:
            return await self.origin.get(key, prototype, byte_range)
        buffer = await self.origin.get(key, prototype)  # The server may ignore ranges.
        return buffer and buffer[_get_slice(byte_range, len(buffer))]

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, ByteRequest | None]]
    ) -> list[Buffer | None]:
        return await asyncio.gather(*(self.get(key, prototype, item) for key, item in key_ranges))

    async def _download_entry(self, path: str, entry_path: Path, version: bytes) -> None:
        entry_path.parent.mkdir(parents=True, exist_ok=True)
        temporary_path = entry_path.with_suffix(f".{secrets.token_hex(8)}.tmp")
        try:
            await self.origin.fs._get_file(path, str(temporary_path))
            if await self._read_version(path) == version:
                with temporary_path.open("ab") as file:
                    file.write(version)
                temporary_path.replace(entry_path)
        finally:
            temporary_path.unlink(missing_ok=True)


def _digest_version(fields: Mapping[str, Any]) -> bytes | None:
    validators = [fields[name] for name in (*_TAG_FIELDS, *_TIME_FIELDS) if fields.get(name)]
    if not validators or any(_is_recent(fields[name]) for name in _TIME_FIELDS if fields.get(name)):
        return None
    # s3fs omits the quotes of an ETag in some responses.
    return sha256(
        repr([fields.get("size"), *(str(item).strip('"') for item in validators)]).encode()
    ).digest()


def _is_recent(value: Any) -> bool:
    try:
        value = parsedate_to_datetime(value) if isinstance(value, str) else value
        return bool(
            time.time() - (value.timestamp() if isinstance(value, datetime) else value) < MIN_AGE_SECONDS
        )
    except (TypeError, ValueError):
        return True


def _get_slice(byte_range: ByteRequest | None, size: int) -> slice:
    match byte_range:
        case RangeByteRequest(start, end):
            return slice(min(start, size), min(end, size))
        case OffsetByteRequest(offset):
            return slice(min(offset, size), size)
        case SuffixByteRequest(length):
            return slice(max(0, size - length), size)
    return slice(0, size)


def _read_entry(path: Path, version: bytes, byte_range: ByteRequest | None) -> bytes | None:
    """Return None unless the entry exists and holds version."""
    with suppress(FileNotFoundError), path.open("rb") as file:
        size = os.fstat(file.fileno()).st_size - len(version)
        if size >= 0 and os.pread(file.fileno(), len(version), size) == version:
            part = _get_slice(byte_range, size)
            file.seek(part.start)
            return file.read(max(0, part.stop - part.start))
    return None
