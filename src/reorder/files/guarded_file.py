"""A file for h5py whose write errors are raised when it is closed.

HDF5 flushes a dataset when h5py deallocates its handle. An error there is only printed, and closing the file
afterwards either succeeds with a hole in it, or crashes the process. HDF5 therefore never sees an error.
"""

import io
from typing import Any


class GuardedFile(io.FileIO):
    """Use it as a context manager. Its first error takes precedence over those that HDF5 derives from it."""

    _error: OSError | None = None

    def write(self, data: Any, /) -> int:
        remaining = memoryview(data).cast("B")
        byte_count = len(remaining)
        try:
            while remaining:
                remaining = remaining[super().write(remaining) :]
        except OSError as error:
            self._record_error(error)
        return byte_count

    def truncate(self, size: int | None = None, /) -> int:
        try:
            return super().truncate(size)
        except OSError as error:
            self._record_error(error)
            return size or 0

    def _record_error(self, error: OSError) -> None:
        # The traceback of error refers to a buffer that HDF5 will free.
        self._error = self._error or OSError(error.errno, error.strerror, self.name)

    def __exit__(self, *exception: object) -> None:
        self.close()
        if self._error is not None:
            raise self._error
