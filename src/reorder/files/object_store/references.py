"""The client of a store of kerchunk references, whose objects are byte ranges of other files."""

import os
from contextlib import suppress
from typing import Any

from zarr.abc.store import ByteRequest
from zarr.storage import FsspecStore

from reorder.files.backend_source import ReaderIdentity, identify_reader
from reorder.files.http_requests import (
    FileSample,
    Validator,
    is_http_file_system,
    read_sample,
    read_with_validator,
)
from reorder.files.locations import find_origin_url, join_key
from reorder.files.object_store.event_loop import run_concurrently
from reorder.files.object_store.fsspec_clients import FsspecClient
from reorder.files.object_store.store_client import ObjectInfo, make_object_info
from reorder.files.posix.fingerprints import get_file_state

_CONSTANT_SAMPLE = FileSample(Validator("constant", 1), 0, None, 0)
"""Of an object that is not on HTTP."""


class ReferenceClient(FsspecClient):
    """The version of an object consists of its reference and the version of the file that holds it."""

    has_validator_versions = True

    def __init__(self, store: FsspecStore) -> None:
        super().__init__(store)
        # A task reads the file of references when it unpickles the store, in another working directory.
        references = (options := self._file_system.storage_options).get("fo")
        if isinstance(references, str | os.PathLike) and os.path.exists(references):
            options["fo"] = os.path.abspath(references)

    @property
    def _file_system(self) -> Any:
        return getattr(self.store.fs, "sync_fs", self.store.fs)

    @property
    def has_samples(self) -> bool:  # type: ignore[override]
        return any(map(is_http_file_system, self._file_system.fss.values()))

    def _locate_http_range(self, key: str) -> tuple[Any, str, int | None, int | None] | None:
        """Return the file system, the URL and the bounds of an object, if it is on HTTP."""
        with suppress(FileNotFoundError):
            url, reference = self._find_target(key), self._get_reference(key)
            if is_http_file_system(file_system := self._file_system.fss.get(url.partition("://")[0])):
                start, stop = (
                    (reference[1], reference[1] + reference[2]) if len(reference) > 1 else (None, None)
                )
                return file_system, url, start, stop
        return None

    async def read_sample(self, key: str) -> FileSample | None:
        if location := self._locate_http_range(key):
            return await read_sample(*location[:2], location[2] or 0)
        return _CONSTANT_SAMPLE if await self.store.exists(key) else None

    async def read_with_version(
        self, key: str, byte_range: ByteRequest | None
    ) -> tuple[bytes | None, str | None]:
        if byte_range is not None or not (location := self._locate_http_range(key)):
            return await super().read_with_version(key, byte_range)
        data, validator = await read_with_validator(*location)
        return data, validator.encode_version()

    def identify_files(self) -> ReaderIdentity:
        """Each process reads the file of references again."""
        references = self._file_system.storage_options.get("fo")
        return identify_reader(references if isinstance(references, str | os.PathLike) else None)

    def find_local_file(self, key: str) -> str | None:
        protocol, _, path = self._find_target(key).rpartition("://")
        return path if path and protocol in ("", "file") else None

    def find_remote_file(self, key: str) -> str | None:
        protocol, _, path = self._find_target(key).rpartition("://")
        if protocol in ("", "file", "http", "https"):
            return None
        return find_origin_url(self._file_system.fss[protocol], path)

    def _get_reference(self, key: str) -> Any:
        try:
            return self._file_system.references[self._get_path(key).lstrip("/")]
        except KeyError:
            raise FileNotFoundError(key) from None

    def _make_version(self, key: str, target_version: str) -> str:
        return f"{target_version} {self._get_reference(key)}" if target_version else ""

    def _find_target(self, key: str) -> str:
        """Return the URL of the file that holds an object, or an empty string if the object is inline."""
        reference = self._get_reference(key)
        return "" if isinstance(reference, str | bytes | dict) else reference[0] or self._file_system.target

    async def _read_target_version(self, url: str) -> str:
        protocol, _, path = url.rpartition("://")
        if protocol in ("", "file"):
            return str(get_file_state(path)[1:]) if url else "inline"
        if protocol in ("http", "https"):
            return ""  # The mirrors behind one URL have their own ETags and times.
        (file_system := self._file_system.fss[protocol]).invalidate_cache(url)
        return make_object_info(await file_system._info(url)).version

    async def read_version(self, key: str) -> str:
        return self._make_version(key, await self._read_target_version(self._find_target(key)))

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        names = await super().list_objects(prefix)
        targets = {name: self._find_target(f"{prefix}/{name}".lstrip("/")) for name in names}
        versions = dict.fromkeys(targets.values(), "absent")

        async def read_version(url: str) -> None:
            with suppress(FileNotFoundError):
                versions[url] = await self._read_target_version(url)

        await run_concurrently(read_version, list(versions))
        return {
            name: ObjectInfo(None, self._make_version(join_key(prefix, name), versions[url]))
            for name, url in targets.items()
        }
