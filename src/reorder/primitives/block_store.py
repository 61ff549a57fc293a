"""Immutable objects outside the cluster, for scratch and checkpoints.

files.object_store.block_store has the implementation for object stores, and open_block_store.
"""

import errno
import os
import secrets
import shutil
import socket
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import Self, TypeVar

from reorder.durability import create_private_directory, sync_ancestors, sync_path
from reorder.primitives.nfs import (
    REMOVAL_ERRORS,
    SILLY_RENAME_PREFIX,
    revalidate_directories,
    suppress_removal,
)
from reorder.primitives.payload import Payload, pack_importable

Buffer = bytes | bytearray | memoryview
RangeRead = tuple[str, int, memoryview]
"""The key of an object, an offset in it, and the contiguous buffer that receives the bytes from there."""

TEMPORARY_SUFFIX = ".tmp"
WRITE_BUFFER_BYTES = 512 << 10

_Result = TypeVar("_Result")


class TruncatedObjectError(OSError):
    """An object ends before the end of a requested range."""


class BlockStore(ABC):
    """A picklable handle. A key is a relative path with slashes. No reader sees a part of an object.

    A confined executor can only read. A task that writes must belong to a launch with effects or staging.
    """

    url: str
    """Has no credentials."""
    is_remote: bool

    def get_url(self, key: str) -> str:
        return f"{self.url}/{key}"

    def remove_credentials(self) -> Self:
        """Return a handle that may be stored. It uses the credentials of the process that loads it."""
        return self

    def add_credentials(self) -> Self:
        """Return a handle with the AWS_* variables that this program has set, which the nodes lack."""
        return self

    @abstractmethod
    def pack_payload(self, value: object) -> Payload:
        """Capture a source or a kernel that refers to this store. Coordinators receive no credentials."""

    @abstractmethod
    def put_object(self, key: str, buffers: Iterable[Buffer], *, sync: bool = True) -> None:
        """Write the concatenation of buffers, and replace any object. sync makes it survive a power loss."""

    @abstractmethod
    def create_object(self, key: str, buffers: Iterable[Buffer], *, sync: bool = True) -> bool:
        """Like put_object, but keep an existing object. Return False then, or True if its bytes are equal.

        A repeated request cannot tell its own object from an equal one, so a lock needs unique contents.
        """

    def create_object_with_header(self, key: str, header: bytearray, buffers: Iterable[Buffer]) -> bool:
        """Like create_object, for an object that begins with header. The iteration of buffers fills that."""
        return self.create_object(key, [header, *buffers])

    @abstractmethod
    def read_objects(self, keys: Sequence[str]) -> list[bytes | None]:
        """Return whole objects, and None for each that does not exist."""

    def read_object(self, key: str) -> bytes | None:
        return self.read_objects([key])[0]

    @abstractmethod
    def read_ranges(self, ranges: Sequence[RangeRead]) -> None:
        """Fill each buffer, or raise FileNotFoundError or TruncatedObjectError with the URL as filename."""

    @abstractmethod
    def list_objects(self, prefix: str = "") -> dict[str, int]:
        """Return the sizes of all objects below prefix, by their keys relative to it.

        On a file system this includes unfinished writes, whose keys end with TEMPORARY_SUFFIX.
        """

    @abstractmethod
    def list_names(self, prefix: str = "") -> list[str]:
        """Return the names of the objects and prefixes that are directly below prefix."""

    @abstractmethod
    def delete_objects(self, keys: Collection[str]) -> None:
        """An object that does not exist is no error."""

    def delete_prefix(self, prefix: str) -> None:
        self.delete_objects([f"{prefix}/{key}" for key in self.list_objects(prefix)])

    def create_prefix(self, prefix: str) -> None:  # noqa: B027
        """Create the directory of prefix, for check_prefix."""

    def check_prefix(self, prefix: str) -> None:  # noqa: B027
        """Raise FileNotFoundError if this host does not see the result of create_prefix."""

    def sync_prefix(self, prefix: str) -> None:  # noqa: B027
        """Make the directory of prefix and its ancestors survive a power loss, whoever has created them."""

    def _make_truncation_error(self, key: str, stop: int) -> TruncatedObjectError:
        return TruncatedObjectError(errno.EIO, f"the object has fewer than {stop} bytes", self.get_url(key))


@dataclass(frozen=True)
class DirectoryBlockStore(BlockStore):
    """Stored descriptions name this class. url is an absolute path. The file system must have hard links."""

    url: str
    is_private: bool = field(default=False, compare=False)
    """Its new directories have mode 0700. Otherwise only url has, so an existing one decides who may read."""
    is_remote = False

    def pack_payload(self, value: object) -> Payload:
        return pack_importable(value)

    def _create_directory(self, directory: str) -> None:
        if not os.path.isdir(directory):
            create_private_directory(Path(directory if self.is_private else self.url))
            os.makedirs(directory, exist_ok=True)
            sync_ancestors(directory)

    def create_prefix(self, prefix: str) -> None:
        self._create_directory(self.get_url(prefix))

    def check_prefix(self, prefix: str) -> None:
        try:
            self._read_path(prefix, os.stat)
        except FileNotFoundError:
            message = f"host {socket.gethostname()} lacks the client's directory; every node must share it"
            raise FileNotFoundError(errno.ENOENT, message, self.get_url(prefix)) from None

    @contextmanager
    def _write_temporary_file(
        self, path: str, buffers: Iterable[Buffer], sync: bool, header: Buffer = b""
    ) -> Iterator[str]:
        """The block gives the file the name path."""
        directory, temporary_path = os.path.dirname(path), f"{path}.{secrets.token_hex(8)}{TEMPORARY_SUFFIX}"
        try:
            self._create_directory(directory)
            with open(temporary_path, "xb", buffering=WRITE_BUFFER_BYTES) as file:
                file.seek(len(header))
                file.writelines(buffers)
                file.seek(0)
                file.write(header)
                if sync:
                    file.flush()
                    os.fsync(file.fileno())
            yield temporary_path
        except OSError as error:
            error.filename = error.filename or path  # A failed write or fsync names no file.
            raise
        finally:
            with suppress(FileNotFoundError):
                os.unlink(temporary_path)
        if sync:
            sync_path(directory)

    def put_object(self, key: str, buffers: Iterable[Buffer], *, sync: bool = True) -> None:
        with self._write_temporary_file(path := self.get_url(key), buffers, sync) as temporary_path:
            inode = os.stat(temporary_path).st_ino
            try:
                os.rename(temporary_path, path)
            except FileNotFoundError:
                if not self._has_inode(key, inode):
                    raise

    def create_object(self, key: str, buffers: Iterable[Buffer], *, sync: bool = True) -> bool:
        return self._create_file(key, buffers, sync)

    def create_object_with_header(self, key: str, header: bytearray, buffers: Iterable[Buffer]) -> bool:
        return self._create_file(key, buffers, True, header)

    def _create_file(self, key: str, buffers: Iterable[Buffer], sync: bool, header: Buffer = b"") -> bool:
        with self._write_temporary_file(path := self.get_url(key), buffers, sync, header) as temporary_path:
            try:
                os.link(temporary_path, path)
            except FileExistsError:
                return self._has_inode(key, os.stat(temporary_path).st_ino)
        return True

    def _has_inode(self, key: str, inode: int) -> bool:
        """NFS can report an error for a link or a rename that it has performed, and then retransmitted."""
        revalidate_directories([os.path.dirname(path := self.get_url(key))])
        with suppress_removal():
            return os.stat(path).st_ino == inode
        return False

    def _read_path(self, key: str, read: Callable[[str], _Result]) -> _Result:
        """Call read again if another host may have created, replaced or removed key."""
        path = self.get_url(key)
        with suppress_removal():
            return read(path)
        revalidate_directories(reversed(Path(path).parents))
        try:
            return read(path)
        except OSError as error:
            if error.errno in REMOVAL_ERRORS:
                raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path) from None
            raise

    def sync_prefix(self, prefix: str) -> None:
        with suppress(PermissionError):  # This user cannot read the parent of url, and has not created url.
            sync_ancestors(self.get_url(prefix))

    def read_objects(self, keys: Sequence[str]) -> list[bytes | None]:
        return list(map(self._read_file, keys))

    def _read_file(self, key: str) -> bytes | None:
        try:
            return self._read_path(key, lambda path: Path(path).read_bytes())
        except FileNotFoundError:
            return None

    def read_ranges(self, ranges: Sequence[RangeRead]) -> None:
        for key, object_ranges in groupby(ranges, lambda item: item[0]):
            self._read_path(key, partial(self._read_file_ranges, list(object_ranges)))

    def _read_file_ranges(self, ranges: Sequence[RangeRead], path: str) -> None:
        with open(path, "rb", buffering=0) as file:
            for key, offset, buffer in ranges:
                stop, remainder = offset + buffer.nbytes, buffer.cast("B") if buffer.nbytes else None
                while remainder:
                    if not (count := os.preadv(file.fileno(), [remainder], stop - len(remainder))):
                        raise self._make_truncation_error(key, stop)
                    remainder = remainder[count:]

    def _scan_directory(self, prefix: str) -> list[os.DirEntry[str]]:
        try:
            entries = self._read_path(prefix, lambda path: list(os.scandir(path)))
        except FileNotFoundError:
            return []
        return [entry for entry in entries if not entry.name.startswith(SILLY_RENAME_PREFIX)]

    def list_objects(self, prefix: str = "") -> dict[str, int]:
        sizes = {}
        for entry in self._scan_directory(prefix):
            if entry.is_dir():
                inner_sizes = self.list_objects(os.path.join(prefix, entry.name))
                sizes.update({f"{entry.name}/{key}": size for key, size in inner_sizes.items()})
            else:
                with suppress_removal():
                    sizes[entry.name] = entry.stat().st_size
        return sizes

    def list_names(self, prefix: str = "") -> list[str]:
        return [entry.name for entry in self._scan_directory(prefix)]

    def delete_objects(self, keys: Collection[str]) -> None:
        for key in keys:
            Path(self.get_url(key)).unlink(missing_ok=True)

    def delete_prefix(self, prefix: str) -> None:
        super().delete_prefix(prefix)
        # Only directories remain, and the objects of a task that is still writing.
        shutil.rmtree(self.get_url(prefix), ignore_errors=True)
