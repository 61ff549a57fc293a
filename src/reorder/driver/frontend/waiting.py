"""The waits of the user's thread. Each is a sync point: it raises a pending error instead of returning."""

import copy
from collections.abc import Callable, Iterator
from typing import Protocol

from reorder.driver.channel import ALL_LAUNCHES, WAIT_SLICE_SECONDS
from reorder.driver.core.requests import BlockRequest, SyncLevel, SyncRequest
from reorder.driver.entry import Entry, EntryState, Failure
from reorder.driver.frontend.error_delivery import ErrorDelivery
from reorder.driver.frontend.faults import FaultHistory, get_attached_fault
from reorder.driver.frontend.lost_blocks import explain_loss
from reorder.driver.frontend.rollback import roll_back
from reorder.driver.frontend.submission import LaunchQueue
from reorder.errors import ClusterError, DataLostError, LaunchCancelledError, NodeLostError
from reorder.primitives.contexts import contextmanager
from reorder.primitives.exceptions import break_reference_cycles
from reorder.protocol.messages import TaskFault


class WaitObserver(Protocol):
    def update(self, waited_seconds: float) -> None:
        """Called several times a second during a long wait."""

    def finish(self) -> None: ...


class Waiter:
    """The caller holds the session's lock."""

    def __init__(self, queue: LaunchQueue, history: FaultHistory) -> None:
        self._queue = queue
        self._history = history
        self.observer: WaitObserver | None = None
        self.check_cluster: Callable[[], None] = lambda: None
        """Called several times a second during a long wait, which it can end through the channel."""
        self.delivery = ErrorDelivery()
        self.latest_checkpoint = ""
        """Describes the checkpoint that this client last wrote or resumed, if any."""
        self.loss_count = 0
        """Of the DataLostErrors that were raised."""

    @contextmanager
    def isolate_errors(self, history: FaultHistory) -> Iterator[None]:
        """Surround launches that are not the program's, so that it sees neither their faults nor progress."""
        registers = self._queue.registers
        state = self._history, self.delivery, self.observer, registers.retention
        try:
            self._history, self.delivery, self.observer = history, ErrorDelivery(), None
            yield
        finally:
            self._history, self.delivery, self.observer, registers.retention = state

    def _note_checkpoint(self, error: BaseException) -> BaseException:
        self.loss_count += isinstance(error, DataLostError)
        if isinstance(error, DataLostError) and (note := self._queue.channel.get_refill_timeout_note()):
            error.add_note(note)
        if self.latest_checkpoint and isinstance(error, DataLostError | NodeLostError):
            error.add_note(f"The latest checkpoint is {self.latest_checkpoint}.")
        return error

    def wait_until(
        self,
        predicate: Callable[[], bool],
        failing_entry: Entry | None = None,
        request: SyncRequest | None = None,
    ) -> None:
        """Block until predicate holds after all commands so far. The I/O thread evaluates it.

        A TaskFault of failing_entry also ends the wait, but is left to the caller. A failure that does not
        affect request stays pending, and the wait continues.
        """
        channel, backend = self._queue.channel, self._queue.backend
        timeout = channel.settings.recovery_timeout
        start = backend.get_time()

        def get_failure() -> Failure | None:
            failure = channel.failure
            return failure if failure and (request is None or request.is_affected_by(failure)) else None

        def can_wake() -> bool:
            return predicate() or get_failure() is not None or channel.fatal_error is not None

        try:
            while not backend.wait_until(can_wake, WAIT_SLICE_SECONDS):
                waited_seconds = backend.get_time() - start
                if min(channel.seconds_without_quorum, waited_seconds) > max(timeout, 2.0):
                    raise ClusterError(
                        f"no coordinator majority answered for recovery_timeout={timeout} s. Nothing was "
                        "rolled back: changes that this call has made can still commit when the coordinators "
                        "are back. Before you repeat it, wait with client.sync() and check its result"
                    )
                self.check_cluster()
                if self.observer is not None:
                    self.observer.update(waited_seconds)
        except KeyboardInterrupt:
            channel.cancel_refill()
            raise
        finally:
            if self.observer is not None:
                self.observer.finish()
        channel.check_running()
        if (failure := get_failure()) is not None:
            if failing_entry and failure.entry is failing_entry and isinstance(failure.cause, TaskFault):
                return
            try:
                raise self._note_checkpoint(
                    break_reference_cycles(roll_back(self._queue, self._history, self.delivery, failure))
                )
            except BaseException as error:
                if error is self.delivery.unraised_error:
                    self.delivery.unraised_error = None
                raise

    def wait_for_completion(self, entry: Entry) -> None:
        """Wait for the unconfirmed entry. In a runahead fork that starts meanwhile, return at once."""
        queue = self._queue

        def is_complete() -> bool:
            return entry.state >= EntryState.COMPLETE

        if queue.runahead is not None:
            queue.runahead.run_ahead(entry, lambda: is_complete() or queue.channel.failure is not None)
        if not queue.is_predicting and (not is_complete() or queue.channel.failure is not None):
            self.wait_until(is_complete)

    def wait_for_request(self, request: SyncRequest, includes_batch: bool = True) -> None:
        """Wait until every launch so far meets request, or raise the error of the earliest that failed."""
        queue, channel = self._queue, self._queue.channel
        if includes_batch:
            queue.flush_batch(wakes=False)
        if queue.is_predicting:
            queue.stop_runahead("sync point")
        try:
            channel.add_request(request)
            self.wait_until(lambda: request.is_done, None, request)
        except BaseException:
            channel.cancel_request(request)
            raise
        queue.output_release.release_outputs()
        if request.error is not None:
            values = (register.get_value() for register in queue.registers.get_registers())
            explain_loss(request.error, channel.view, values)
            # Raising the original would form a reference cycle that keeps the caller's arrays alive.
            raise self._note_checkpoint(copy.copy(request.error))

    def wait_for_cancellation(self, block: BlockRequest | None) -> None:
        """Cancel the unfinished launches, or those of block. If this raises, that has no later effect."""
        queue, channel = self._queue, self._queue.channel
        try:
            channel.cancel_launches(None, block.launch_indices if block else ALL_LAUNCHES)
            if block is None:
                self.wait_for_level(SyncLevel.OBSERVABLE)
            else:
                self.wait_until(lambda: not block.is_pending, request=block)
        except LaunchCancelledError as error:
            self.delivery.untrack_error(error)
        except (ClusterError, KeyboardInterrupt) as error:
            channel.withdraw_cancellation()
            # A rollback leaves no launch to cancel, and an interrupt of another wait would replace its error.
            failure = None if get_attached_fault(error) else channel.inspect_core(lambda core: core.failure)
            if failure is None or not isinstance(failure.cause, LaunchCancelledError):
                if not isinstance(error.__cause__, LaunchCancelledError):  # Set by an interrupted roll_back.
                    error.add_note("cancel() has cancelled no launch.")
                raise
            cancellation = break_reference_cycles(roll_back(queue, self._history, self.delivery, failure))
            self.delivery.untrack_error(cancellation)
            if isinstance(error, KeyboardInterrupt):
                raise error from cancellation

    def wait_for_level(self, level: SyncLevel, includes_batch: bool = True) -> None:
        self.wait_for_request(SyncRequest(level), includes_batch)
