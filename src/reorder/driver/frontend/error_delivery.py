"""Raises an error again if a library has suppressed it on its way to the program.

NumPy clears any exception of __index__ and __float__, and functions such as np.array_equal and plt.plot catch
those of __array__. The program would then continue from a rollback that it knows nothing about.
"""

import sys
from itertools import pairwise
from threading import get_ident, main_thread
from traceback import walk_stack, walk_tb
from types import FrameType
from typing import NamedTuple

from reorder.driver.call_site import LIBRARY_MODULES, find_user_call, get_module_name, imports_reorder
from reorder.driver.frontend.faults import get_attached_fault, get_current_errors, get_error_chain
from reorder.driver.frontend.thread_rollbacks import get_thread_id
from reorder.errors import ClusterError
from reorder.user_code.user_modules import get_package_name, is_installed_module


class _RaisedError(NamedTuple):
    error: BaseException
    program_frame: FrameType
    """The innermost frame of the program at the raise. The error is delivered once it has entered it."""
    instruction_offset: int
    """Of the call that program_frame was making."""
    thread_id: int
    native_id: int

    def is_for_current_thread(self) -> bool:
        """Each thread that a ClusterError affects has its own copy, but a worker may make no further call."""
        receiver_ids = (self.native_id, main_thread().native_id)
        return not isinstance(self.error, ClusterError) or get_thread_id() in receiver_ids

    def is_delivered(self) -> bool:
        if self.error.__traceback__ is None:  # A handler has stored it, as unittest's assertRaises does.
            return not self.is_propagating()
        wrappers = [error for error in get_current_errors() if self._is_in_chain(error)]
        return any(
            frame is self.program_frame
            for error in (self.error, *wrappers)
            for frame, _ in walk_tb(error.__traceback__)
        )

    def is_propagating(self) -> bool:
        if self.thread_id != get_ident():
            return self.program_frame.f_lasti == self.instruction_offset
        if (error := sys.exception()) is None or error.__traceback__ is None:
            return False
        handler_package = get_package_name(get_module_name(error.__traceback__.tb_frame))
        return handler_package == "reorder" and self._is_in_chain(error)

    def _is_in_chain(self, error: BaseException) -> bool:
        return any(link is self.error for link in get_error_chain(error))


class ErrorDelivery:
    """Keeps each tracked error, with its traceback, until the first operation after its delivery."""

    def __init__(self) -> None:
        self._errors: dict[int, _RaisedError] = {}
        self.unraised_error: BaseException | None = None
        """Set from its rollback until its raise, which KeyboardInterrupt or a failed print can prevent."""

    def track_error(self, error: BaseException) -> None:
        """Call this in the thread that is about to raise error. It does not need the session's lock."""
        frame = _find_program_frame(error)
        self._errors[id(error)] = _RaisedError(error, frame, frame.f_lasti, get_ident(), get_thread_id())

    def untrack_error(self, error: BaseException) -> None:
        self._errors.pop(id(error), None)

    def record_delivery(self, error: BaseException) -> None:
        """The caller raises error to the program, so no later operation has to."""
        self.untrack_error(error)
        if error is self.unraised_error:
            self.unraised_error = None

    def raise_suppressed_error(self) -> None:
        if (error := self.unraised_error) is not None:
            self.track_error(error)
            self.unraised_error = None
            raise error
        for raised in list(self._errors.values()):
            # In this order, an error that another thread delivers meanwhile never counts as suppressed.
            is_propagating = raised.is_propagating()
            if raised.is_delivered():
                self.untrack_error(raised.error)
            elif not is_propagating and raised.is_for_current_thread():
                self.track_error(raised.error)
                raise raised.error


def _find_program_frame(error: BaseException) -> FrameType:
    """Return the innermost frame that is not installed, made the failed launch, or can call this package.

    A frame of contextlib that it has called takes its place, because that runs the program's own handlers.
    """
    caller, fault = find_user_call()[0], get_attached_fault(error)
    for (callee, _), (frame, _) in pairwise(walk_stack(sys._getframe())):
        module_name = get_module_name(frame)
        if (package_name := get_package_name(module_name)) not in LIBRARY_MODULES and (
            not is_installed_module(module_name)
            or (fault is not None and fault.filename == frame.f_code.co_filename)
            or imports_reorder(package_name)
        ):
            return callee if get_module_name(callee) == "contextlib" else frame
    return caller
