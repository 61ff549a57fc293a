"""A file for h5py whose write errors are raised when it is closed.

HDF5 flushes a dataset when h5py deallocates its handle. An error there is only printed, and closing the file
afterwards either succeeds with a hole in it, or crashes the process. HDF5 therefore never sees an error,
nor the exception of a signal handler, such as KeyboardInterrupt.
"""

import io
import signal
import threading
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from types import FrameType
from typing import Any, Self


class GuardedFile(io.FileIO):
    """Use it as a context manager. Its first error takes precedence over those that HDF5 derives from it."""

    _error: BaseException | None = None

    def __enter__(self) -> Self:
        with ExitStack() as stack:
            if threading.current_thread() is threading.main_thread():
                for number in signal.valid_signals():
                    if callable(handler := signal.getsignal(number)):
                        wrapper = partial(self._handle_signal, handler)
                        stack.callback(_restore_handler, number, wrapper, handler)
                        signal.signal(number, wrapper)
            self._handler_stack = stack.pop_all()
        return self

    def _handle_signal(self, handler: Callable[..., Any], number: int, frame: FrameType | None) -> None:
        """handler can run before the first statement of write or truncate, outside any try block."""
        try:
            handler(number, frame)
        except BaseException as error:
            while frame is not None and frame.f_code not in _CALLBACK_CODE_OBJECTS:
                frame = frame.f_back
            if frame is None or self.closed:
                raise
            self._error = error.with_traceback(None)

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
        with self._handler_stack:
            self.close()
        if self._error is not None:
            raise self._error


_CALLBACK_CODE_OBJECTS = (GuardedFile.write.__code__, GuardedFile.truncate.__code__)


def _restore_handler(number: int, wrapper: Callable[..., Any], handler: Callable[..., Any]) -> None:
    """handler may have installed another one."""
    if signal.getsignal(number) is wrapper:
        signal.signal(number, handler)
