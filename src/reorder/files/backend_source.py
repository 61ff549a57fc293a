"""The source of a reader that another library implements, and whose inputs can only be inferred."""

import contextlib
import io
import os
import secrets
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

import cloudpickle
import numpy as np
from numpy.typing import NDArray

from reorder.errors import SourceChangedError
from reorder.files.posix.fingerprints import FileFingerprint, combine_clock_waits, take_fingerprint
from reorder.primitives.source_io import read_counter

_MAX_PATH_LENGTH = 4096


class ReaderIdentity(NamedTuple):
    """What is known about the inputs of a reader at its opening."""

    token: bytes
    """Unique, so that no result is reused for another opening."""
    fingerprints: tuple[FileFingerprint, ...]
    """Of each file that the reader names. The paths are absolute, and follow the reader's symbolic links."""
    paths: tuple[str, ...]
    """The resolved paths of those files."""
    directory: str | None
    """The working directory, if the reader has a name that is relative to it."""

    @contextlib.contextmanager
    def check_read(self) -> Iterator[None]:
        """Resolve relative names as at the opening, and raise afterwards if a named file has changed."""
        read_counter.has_unverified_read = True
        with contextlib.ExitStack() as stack:
            for fingerprint in self.fingerprints:
                stack.callback(fingerprint.check)
            if self.directory is not None:
                if not os.path.isdir(self.directory):
                    raise SourceChangedError(
                        f"the directory {self.directory}, in which a file was opened by a relative path, "
                        "was removed or is not visible on this host; open the file again"
                    )
                stack.enter_context(contextlib.chdir(self.directory))
            yield


class _NameCollector(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__(io.BytesIO())
        self.names: set[str] = set()

    def persistent_id(self, value: object) -> int | None:
        if isinstance(value, os.PathLike) or (
            isinstance(value, str | bytes) and len(value) < _MAX_PATH_LENGTH
        ):
            self.names.add(os.fsdecode(value).removeprefix("file://"))
            return 0
        # The names in code are not inputs of the reader, and the elements of an array are no names.
        return 0 if isinstance(value, type | np.ndarray) else None


def identify_reader(reader: object) -> ReaderIdentity:
    """Fingerprint every file whose path is part of the state of reader, which must be picklable."""
    (collector := _NameCollector()).dump(reader)
    names = sorted(name for name in collector.names if os.path.exists(name))
    files = [os.path.abspath(name) for name in names if os.path.isfile(name)]
    with combine_clock_waits():
        fingerprints = tuple(map(take_fingerprint, files))
    directory = None if all(map(os.path.isabs, names)) else os.getcwd()
    paths = tuple(map(os.path.realpath, files))
    return ReaderIdentity(secrets.token_bytes(16), fingerprints, paths, directory)


@dataclass(frozen=True)
class BackendSource:
    """The reader may have inputs that identity lacks, so a launch that reads it commits before it returns."""

    reader: Any
    identity: ReaderIdentity
    manager: Any = None
    """Its method close closes the file, which would otherwise keep a lock."""

    @property
    def paths(self) -> tuple[str, ...]:
        return self.identity.paths

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        with self.identity.check_read():
            try:
                values = np.asarray(self.reader[slices])
            finally:
                if self.manager is not None:
                    self.manager.close()
        read_counter.add_bytes(values.nbytes)
        return values
