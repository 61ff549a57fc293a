"""The interfaces between the Zarr format and a kind of storage, for the files of one array."""

from collections.abc import Callable, Collection, Iterable
from typing import Any, Protocol, Self

from reorder.primitives.pins import Pins


class ChunkFile(Protocol):
    """An open file."""

    def read_all(self) -> bytes: ...

    def read_range(self, offset: int, length: int) -> bytes:
        """A negative offset counts from the end."""

    def read_into(self, buffer: memoryview) -> bool:
        """Fill buffer with the whole file, or return False if their sizes differ."""


FileRead = tuple[str, Callable[[ChunkFile | None], None]]
"""The name of a file, relative to its array, and the function that reads it. An absent file is None."""

FileWrite = tuple[str, Iterable[Any]]
"""The name of a file, relative to its array, and the buffers of its contents. () stands for a removal."""


class Snapshot(Protocol):
    """The files that an array had when it was opened."""

    @property
    def path(self) -> str:
        """The resolved path or the URL of the array, without credentials."""

    @property
    def detects_changes(self) -> bool:
        """Whether read_files raises for every change, as Source.is_verified requires."""

    @property
    def pins(self) -> Pins | None:
        """If not None, read_files cannot detect every change, so the reader must pin the values."""

    def read_files(self, reads: Iterable[FileRead]) -> None:
        """Perform reads, or raise SourceChangedError for a file that is no longer as it was."""

    def allow_changes(self, names: Collection[str]) -> Self:
        """Return a snapshot whose other files stay readable after the files in names have been written."""


class FileWriter(Protocol):
    """Writes the files of one array into a staging area, from any process."""

    def write_files(self, writes: Iterable[FileWrite]) -> None:
        """Return once the files are durable. A call after the staging area has ended is invisible."""


def make_conflict_error(path: str) -> FileExistsError:
    return FileExistsError(f"another writer changed {path} during this write, which was discarded")
