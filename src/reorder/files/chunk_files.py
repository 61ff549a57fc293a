"""The interfaces between the Zarr format and a kind of storage, for the files of one array."""

from collections.abc import Callable, Collection, Hashable, Iterable, Mapping
from typing import Any, Protocol, Self

from reorder.errors import WriteConflictError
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
    def other_paths(self) -> tuple[str, ...]:
        """The files and directories outside path that hold chunks, such as an archive."""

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


def make_conflict_error(path: str) -> WriteConflictError:
    return WriteConflictError(f"another writer changed {path} during this write, which was discarded")


def check_versions(
    initial_versions: Mapping[str, Hashable], versions: Mapping[str, Hashable], get_path: Callable[[str], str]
) -> None:
    """Raise if another writer has added, changed or removed a file between two listings of a prefix."""
    if differences := initial_versions.items() ^ versions.items():
        raise make_conflict_error(get_path(min(key for key, _ in differences)))


def add_commit_note(error: BaseException, path: str) -> None:
    """Without this note, the caller would repeat an append that has taken effect."""
    error.add_note(
        f"The update of {path} may have committed. If so, it is complete, or is completed by the next "
        "reorder program that opens it. Check it before you repeat the write."
    )
