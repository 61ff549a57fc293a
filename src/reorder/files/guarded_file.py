"""A file for h5py whose write errors are raised when it is closed.

HDF5 flushes a dataset when h5py deallocates its handle. An error there is only printed, and closing the file
afterwards either succeeds with a hole in it, or crashes the process. HDF5 therefore never sees an error,
nor the exception of a signal handler, such as KeyboardInterrupt.
"""

import _signal  # type: ignore[import-not-found, unused-ignore]
import ctypes
import io
import signal
import threading
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from types import FrameType
from typing import Any, Self

from reorder.files.library_imports import import_library

_SIGNAL_NUMBERS = tuple(signal.valid_signals())
_MAX_SIGACTION_BYTES = 512
_libc = ctypes.CDLL(None)


class GuardedFile(io.FileIO):
    """Use it as a context manager. Its first error takes precedence over those that HDF5 derives from it."""

    _error: BaseException | None = None

    def __enter__(self) -> Self:
        self._handler_stack = ExitStack()
        with ExitStack() as stack:
            stack.push(self._handler_stack)
            stack.callback(self.close)
            if threading.current_thread() is threading.main_thread():
                self._wrap_handlers({})
            stack.pop_all()
        return self

    def _wrap_handlers(self, previous_handlers: dict[int, Any]) -> None:
        """Wrap each Python handler that is not in previous_handlers, until the file is closed."""
        for number, handler in _get_handlers().items():
            if callable(handler) and handler is not previous_handlers.get(number):
                wrapper = partial(self._handle_signal, handler)
                self._handler_stack.callback(_restore_handler, number, wrapper, handler)
                _set_python_handler(number, wrapper)

    def _handle_signal(self, handler: Callable[..., Any], number: int, frame: FrameType | None) -> None:
        """handler can run before the first statement of write or truncate, outside any try block."""
        try:
            previous_handlers = _get_handlers()
            try:
                handler(number, frame)
            finally:
                if not self.closed:  # handler may have installed others.
                    self._wrap_handlers(previous_handlers)
        except BaseException as error:
            while frame is not None and frame.f_code not in _CALLBACK_CODE_OBJECTS:
                frame = frame.f_back
            # __exit__ raises it also if CPython has discarded it, as in a weakref callback of h5netcdf.
            self._error = error.with_traceback(None)
            if frame is None or self.closed:
                raise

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

    def _close_hdf5_file(self) -> None:
        """An exception can skip h5py's close. HDF5 would crash when it later flushes to a closed file."""
        h5py = import_library("h5py")
        name = repr(self).encode("ascii", "replace")  # h5py's name for a file object.
        for file_id in h5py.h5f.get_obj_ids(types=h5py.h5f.OBJ_FILE):
            with suppress(ValueError):  # Another thread may have closed its own file_id.
                if file_id.name == name:
                    h5py.File(file_id).close()

    def __exit__(self, *exception: object) -> None:
        with self._handler_stack, closing(self):
            if exception[0] is not None:
                self._close_hdf5_file()
        if self._error is not None:
            raise self._error


_CALLBACK_CODE_OBJECTS = (
    GuardedFile.write.__code__,
    GuardedFile.truncate.__code__,
    GuardedFile.__exit__.__code__,
)


def _get_handlers() -> dict[int, Any]:
    """The enum conversion of signal.getsignal is so slow that periodic signals would nest in a handler."""
    return {number: _signal.getsignal(number) for number in _SIGNAL_NUMBERS}


def _set_python_handler(number: int, handler: Callable[..., Any]) -> None:
    """signal.signal alone would also reset the native handler and its flags, such as SA_RESTART."""
    action = ctypes.create_string_buffer(_MAX_SIGACTION_BYTES)
    is_saved = _libc.sigaction(number, None, action) == 0
    try:
        signal.signal(number, handler)
    finally:
        if is_saved:
            _libc.sigaction(number, action, None)


def _restore_handler(number: int, wrapper: Callable[..., Any], handler: Callable[..., Any]) -> None:
    """handler may have installed another one."""
    if _signal.getsignal(number) is wrapper:
        _set_python_handler(number, handler)
