"""Raises a ClusterError also in the other threads whose launches it has rolled back.

The main thread gets the error of a thread or a pool's job that has ended.
"""

import asyncio
import gc
import sys
import threading
from concurrent.futures import Future
from dis import opname
from inspect import CO_COROUTINE
from itertools import takewhile
from operator import setitem
from traceback import walk_stack, walk_tb
from types import FrameType, TracebackType
from typing import NamedTuple
from weakref import ref

from reorder.driver.call_site import get_module_name
from reorder.driver.frontend.atomic import Step
from reorder.driver.frontend.faults import FaultHistory, get_attached_fault
from reorder.driver.launch import Register, Value
from reorder.errors import ClusterError

_POOL_MODULES = {
    "threading",
    "queue",
    "concurrent.futures.thread",
    "concurrent.futures._base",
    "multiprocessing.pool",
}
_NOTE = "Another thread has received this error first. Launches made since then were not rolled back."


def get_thread_id() -> int:
    """Unlike threading.get_ident, this is not reused by the next thread."""
    return threading.current_thread().native_id or 0


class _UndoneWrites(NamedTuple):
    """Those of one thread in one rollback."""

    thread_id: int
    job: ref[Future[object]] | None
    """What that thread of a ThreadPoolExecutor was running at the rollback."""
    error: ClusterError
    """A copy, because the traceback of the original keeps arrays alive."""
    raised_errors: list[ref[ClusterError]]
    """The original and its raised copies. ErrorDelivery keeps each alive until the next operation."""
    notified_ids: set[int]
    """The threads that have received the error. All records of a rollback share it, and raised_errors."""
    updated_registers: list[ref[Register]]
    discarded_registers: list[ref[Register]]
    pinned_registers: list[Register]
    """The restored ones. The thread may have rebound one to an array that is now discarded."""
    event_loop: ref[object] | None
    """What that thread was running at the rollback, with a single task."""

    def find_receiver_id(self) -> int:
        """The worker's next job has lost nothing."""
        if self.job is not None and ((future := self.job()) is None or future.done()):
            return threading.main_thread().native_id or 0
        return find_receiver_id(self.thread_id)


class ThreadRollbacks:
    """The caller holds the session's lock."""

    def __init__(self) -> None:
        self._records: list[_UndoneWrites] = []
        self._future_errors: list[ClusterError] = []
        """Those that a pool or a coroutine has caught, until take_error has seen which thread has them."""

    def plan_rollback(
        self,
        error: BaseException,
        launch_index: int,
        registers: list[Register],
        table: dict[str, Value],
        pinned_registers: list[Register],
    ) -> list[Step]:
        """Plan to record the threads that have written registers since launch_index, whose state is table."""
        records: dict[int, _UndoneWrites] = {}
        notified_ids, steps = {get_thread_id()}, list[Step]()
        raised_errors = [ref(error)] if isinstance(error, ClusterError) else []
        for register in registers:
            is_discarded = register.key not in table and register.fallback is None
            if not (is_discarded or register.key in table or register.get_value().is_written):
                continue  # Its fallback has the same value.
            for thread_id, index in register.write_indices.items():
                if index < launch_index:
                    continue
                # Later launches reuse the indices. An earlier write of the thread may still be uncommitted.
                steps.append((setitem, register.write_indices, thread_id, launch_index - 1))
                if thread_id in notified_ids or not isinstance(error, ClusterError):
                    continue
                if (record := records.get(thread_id)) is None:
                    record = records[thread_id] = _UndoneWrites(
                        find_receiver_id(thread_id),
                        _find_job(thread_id),
                        _copy_error(error),
                        raised_errors,
                        notified_ids,
                        [],
                        [],
                        [],
                        _find_event_loop(thread_id),
                    )
                references = record.discarded_registers if is_discarded else record.updated_registers
                references.append(ref(register))
                if is_discarded and not record.pinned_registers:
                    record.pinned_registers.extend(pinned_registers)
        return [*steps, (self._records.extend, list(records.values()))]

    def record_notified_threads(self) -> None:
        """Do so for all threads, because an error can die before the next call of one that has caught it."""
        references = self._scan_handlers()
        self._future_errors.clear()  # This frees those that no future holds, and the arrays of their frames.
        self._future_errors = [error for reference in references if (error := reference()) is not None]

    def _scan_handlers(self) -> list[ref[ClusterError]]:
        """Update notified_ids, and return the errors that a pool or a suspended coroutine has caught."""
        references = []
        for record in self._records:
            for reference in record.raised_errors:
                if (error := reference()) is not None and (traceback := error.__traceback__) is not None:
                    frame = traceback.tb_frame
                    record.notified_ids.update(thread_ids := _find_thread_ids(frame))
                    if (loop := record.event_loop and record.event_loop()) and _was_caught_in(
                        loop, traceback
                    ):
                        record.notified_ids.add(record.thread_id)
                    is_suspended = frame.f_code.co_flags & CO_COROUTINE and not thread_ids
                    if is_suspended or get_module_name(frame) in _POOL_MODULES:
                        references.append(reference)
        return references

    def take_error(self, history: FaultHistory, includes_discarded: bool) -> ClusterError | None:
        """Return the error that the calling thread must raise, if it has one.

        A discarded array counts only with includes_discarded, because any use of it raises.
        """
        if not self._records:
            self._future_errors.clear()
            return None
        thread_id = get_thread_id()
        self.record_notified_threads()
        self._records = [
            record
            for record in self._records
            if record.thread_id not in record.notified_ids
            and any(item() for item in record.updated_registers + record.discarded_registers)
        ]
        for record in self._records:
            references = record.updated_registers + (record.discarded_registers if includes_discarded else [])
            if any(item() for item in references) and record.find_receiver_id() == thread_id:
                history.retain_registers(get_attached_fault(record.error), record.pinned_registers)
                self._records = [item for item in self._records if item is not record]
                if thread_id not in record.notified_ids:
                    record.notified_ids.add(thread_id)
                    record.raised_errors.append(ref(error := _copy_error(record.error, _NOTE)))
                    return error
        return None


def _copy_error(error: ClusterError, *notes: str) -> ClusterError:
    result = type(error).__new__(type(error))
    result.args = error.args
    vars(result).update(vars(error), __notes__=[*error.__notes__, *notes])
    return result


def find_receiver_id(thread_id: int) -> int:
    """Return thread_id if that thread still runs code of the program, or else the id of the main thread."""
    if thread_id == get_thread_id():
        return thread_id
    if any(get_module_name(frame) not in _POOL_MODULES for frame in _get_other_stacks().get(thread_id, ())):
        return thread_id
    return threading.main_thread().native_id or 0


def _find_job(thread_id: int) -> ref[Future[object]] | None:
    for frame in _get_other_stacks().get(thread_id, ()):
        if get_module_name(frame) == "concurrent.futures.thread" and (
            future := getattr(frame.f_locals.get("self"), "future", None)
        ):
            return ref(future)
    return None


def _find_event_loop(thread_id: int) -> ref[object] | None:
    """Return None if it has several tasks, because one can catch the error while another has written."""
    for frame in _get_other_stacks().get(thread_id, ()):
        if get_module_name(frame) == "asyncio.base_events" and frame.f_code.co_name == "run_forever":
            loop = frame.f_locals["self"]
            return ref(loop) if len(asyncio.all_tasks(loop)) == 1 else None
    return None


def _was_caught_in(loop: object, traceback: TracebackType) -> bool:
    """Return whether a coroutine of loop has caught the error of asyncio.to_thread, and has returned."""
    handler, *frames = (frame for frame, _ in walk_tb(traceback))
    if not opname[handler.f_code.co_code[handler.f_lasti]].startswith(("RETURN_VALUE", "RETURN_CONST")):
        return False
    coroutines = takewhile(lambda frame: frame.f_code.co_flags & CO_COROUTINE, [handler, *frames])
    return any(
        get_module_name(frame) == "asyncio.threads" and frame.f_locals.get("loop") is loop
        for frame in coroutines
    )


def _get_other_stacks() -> dict[int, list[FrameType]]:
    """Return the frames of each thread but the calling one, whose own would form a reference cycle."""
    is_gc_enabled = gc.isenabled()
    try:
        gc.disable()  # In Python 3.11, a collection inside sys._current_frames can deadlock.
        frames = sys._current_frames()
        del frames[threading.get_ident()]
        return {
            thread.native_id or 0: [frame for frame, _ in walk_stack(frames[thread.ident])]
            for thread in threading.enumerate()
            if thread.ident in frames
        }
    finally:
        if is_gc_enabled:
            gc.enable()


def _find_thread_ids(handler_frame: FrameType) -> list[int]:
    """Return the thread that has run handler_frame, unless it has ended or the frame is suspended."""
    frames = [frame for frame, _ in walk_stack(handler_frame)]
    if frames[-1].f_code.co_name == "<module>":  # At the exit, the script is on no stack.
        return [threading.main_thread().native_id or 0]
    frame_ids = set(map(id, frames))
    if any(id(frame) in frame_ids for frame, _ in walk_stack(sys._getframe(1))):
        return [get_thread_id()]
    return [key for key, stack in _get_other_stacks().items() if not frame_ids.isdisjoint(map(id, stack))]
