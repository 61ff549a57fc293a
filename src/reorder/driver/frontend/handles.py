"""A deferred block whose exit does not wait, and the handle of its launches."""

import time
from collections.abc import Callable
from math import inf
from threading import current_thread, main_thread
from types import TracebackType
from typing import Any, Self

from reorder.driver.core.requests import BlockRequest
from reorder.driver.frontend.atomic import apply_steps, call_with_lock, plan_assignments
from reorder.driver.frontend.deferred import DeferredBlock
from reorder.driver.frontend.session import Session
from reorder.driver.frontend.thread_rollbacks import get_thread_id
from reorder.errors import LaunchCancelledError

POLL_SECONDS = 0.02


class DeferredHandle:
    """The launches of one `with reorder.deferred(wait=False)` block."""

    def __init__(self, session: Session, block: DeferredBlock, is_block_active: Callable[[], bool]) -> None:
        self._session, self._is_block_active = session, is_block_active
        self._body_error: BaseException | None = None
        self._traceback: TracebackType | None = None
        self._is_submitted, thread_id = False, get_thread_id()
        session.check_open()
        with session.lock:
            session.enter_sync_point("deferred")  # It does not wait. No batch spans the start of the block.
            self._request = BlockRequest(
                session.launch_count + 1,
                lambda: get_thread_id() == thread_id and is_block_active() and block.is_in_context,
            )
            session.queue.block_requests.add(self._request)

    def _submit_request(self) -> None:
        """End the range of launches, unless that has been done."""
        session, request, queue = self._session, self._request, self._session.queue
        if self._is_submitted or session.is_closed:
            return
        with session.get_lock():
            queue.stop_runahead("sync point")
            queue.prepare_operation()
            queue.flush_batch()
            launch_indices = range(request.launch_indices.start, session.launch_count + 1)
            steps = plan_assignments(request, launch_indices=launch_indices)
            steps += plan_assignments(self, _is_submitted=True)
            if request.is_pending:
                steps += plan_assignments(queue, last_block_request=request)
            apply_steps([*steps, (session.channel.commands.append, session.channel.make_request(request))])
            session.channel.wake()

    def _check_exited(self, method: str) -> None:
        if self._is_block_active():
            raise RuntimeError(f"{method}() was called before the end of the handle's `with` block")
        self._submit_request()  # KeyboardInterrupt can prevent the exit of the block from doing so.

    def _get_state(self) -> str:
        session, request, failure = self._session, self._request, self._session.channel.failure
        if session.is_predicting:
            session.queue.stop_runahead("sync point")
        if self._is_block_active():
            return "running"
        self._submit_request()
        if request.rollback_error is not None:
            return "cancelled" if isinstance(request.rollback_error, LaunchCancelledError) else "failed"
        if failure and request.is_affected_by(failure):
            return "failed"
        if request.is_done:
            return "finished" if self._body_error is None else "failed"
        return "running" if session.is_usable else "failed"

    def done(self) -> bool:
        """Return whether the launches have finished, failed or been cancelled. This never waits or raises."""
        return self._get_state() != "running"

    def _should_poll(self) -> bool:
        """A wait holds the lock, which would block the main thread's reads. A wait for it has no timeout."""
        session = self._session
        return (
            not self.done()
            and session.channel.seconds_without_quorum <= session.settings.recovery_timeout
            and (current_thread() is not main_thread() or not call_with_lock(session.get_lock(), 0, bool))
        )

    def result(self, timeout: float | None = None) -> None:
        """Wait for the launches up to the end of the block, and raise the error that has rolled any back.

        Otherwise raise the exception that has left the block, if any. Raise TimeoutError if the launches are
        still running after timeout seconds. Their results are in the arrays that the block has assigned.
        """
        self._check_exited("result")
        session, request = self._session, self._request
        deadline = session.backend.get_time() + (inf if timeout is None else timeout)

        def can_return() -> bool:
            return request.is_done or session.backend.get_time() >= deadline

        timeout_message = f"the launches of the block are still running after timeout={timeout} s"
        while self._should_poll():
            if can_return() and not self.done():
                raise TimeoutError(timeout_message)
            time.sleep(POLL_SECONDS)
        # Another thread that waits for later launches holds the lock. Only output is worth a wait for it.
        while not (has_lock := request.is_pending or call_with_lock(session.get_lock(), 0, bool)):
            if not session.queue.output_release.outputs or session.backend.get_time() >= deadline:
                break
            time.sleep(POLL_SECONDS)
        if has_lock:
            with session.get_lock():
                if request.rollback_error is None and not (request.is_done and session.is_closed):
                    session.enter_sync_point("result")
                    try:
                        session.waiter.wait_until(can_return, request=request)
                    except BaseException as error:
                        session.waiter.delivery.untrack_error(error)
                        raise
                    session.queue.output_release.release_outputs()
        if request.is_pending:
            raise TimeoutError(timeout_message)
        raised_error = self._body_error if request.rollback_error is None else request.rollback_error
        if raised_error is not None:
            session.waiter.delivery.record_delivery(raised_error)
            self._traceback = self._traceback or raised_error.__traceback__
            raise raised_error.with_traceback(self._traceback)

    def cancel(self) -> bool:
        """Squash the block's oldest unfinished launch and every later launch. Return False if it is done."""
        self._check_exited("cancel")
        return not self.done() and self._session.cancel(self._request) is not None

    def __repr__(self) -> str:
        return f"<reorder.DeferredHandle {self._get_state()}>"


class NonblockingBlock(DeferredBlock):
    def __init__(self, get_session: Callable[[], Session]) -> None:
        super().__init__(lambda: get_session().leave_deferred_block)
        self._get_session = get_session

    def _recreate_cm(self) -> Self:
        return type(self)(self._get_session)

    def __enter__(self) -> DeferredHandle:
        self._token = token = object()  # The same block can be entered again.
        self._handle = handle = DeferredHandle(
            self._get_session(), self, lambda: self._token is token and self.is_active
        )
        super().__enter__()
        return handle

    def leave_block(self, error_type: type[BaseException] | None, *details: Any) -> None:
        """Any other client that has made a launch in the block still waits."""
        handle = vars(self).pop("_handle")
        handle._body_error = details[0]
        del self.sync_functions[handle._session.leave_deferred_block]
        try:
            handle._submit_request()
        finally:
            super().leave_block(error_type)
