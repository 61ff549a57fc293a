"""Pauses the program while the tasks of an automatic checkpoint run, and hides their errors from it."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError
from contextlib import contextmanager

from reorder.driver.core.requests import SyncLevel, SyncRequest
from reorder.driver.frontend.error_delivery import ErrorDelivery
from reorder.driver.frontend.faults import FaultHistory
from reorder.driver.frontend.session import Session
from reorder.errors import ClusterError

POLL_SECONDS = 0.5


class ProgramPause:
    """The thread of a write enters it. Another thread watches it."""

    def __init__(self, session: Session, is_urgent: Callable[[], bool]) -> None:
        """While is_urgent, held launches are released, and a pending error is rolled back."""
        self._session, self._is_urgent = session, is_urgent
        self._state_lock = threading.Lock()
        self.is_delayed = self.is_active = False
        """The program keeps the write waiting, or the write keeps the program waiting."""
        self.delayed_seconds = self.active_seconds = 0.0

    def cancel_program(self, cause: ClusterError) -> None:
        """Cancel the launches that delay the write, and never its own."""
        with self._state_lock:
            if not self.is_active:
                self._session.channel.cancel_launches(cause)

    @contextmanager
    def pause_program(self, is_cancelled: threading.Event) -> Iterator[None]:
        """Hold the session's lock, once the program's launches have committed."""
        session, start_time = self._session, time.monotonic()
        while not is_cancelled.is_set():
            if session.lock.acquire(timeout=POLL_SECONDS):
                try:
                    if not is_cancelled.is_set() and self._commit_program(is_cancelled):
                        self.delayed_seconds += time.monotonic() - start_time
                        with self._isolate_launches(is_cancelled):
                            yield
                        return
                finally:
                    session.lock.release()
                self.is_delayed = True
                is_cancelled.wait(POLL_SECONDS)
            self.is_delayed = True
        raise CancelledError

    @contextmanager
    def _isolate_launches(self, is_cancelled: threading.Event) -> Iterator[None]:
        session, start_time = self._session, time.monotonic()
        with self._state_lock:
            self.is_delayed, self.is_active = False, True
        try:
            with session.waiter.isolate_errors(FaultHistory(session)):
                session.waiter.observer = _LaunchCanceller(session, is_cancelled)
                yield
        finally:
            self.is_active = False
            self.active_seconds += time.monotonic() - start_time

    def _commit_program(self, is_cancelled: threading.Event) -> bool:
        """Return whether the program's launches have committed. Their errors are left to its own threads."""
        session, channel = self._session, self._session.channel
        # A sync point would store a result that may not fit, or keep the lock from the reads beside a block.
        if (session.forwarder.awaits_consumer or session.queue.has_pending_block) and not self._is_urgent():
            return False
        delivery, session.waiter.delivery = session.waiter.delivery, ErrorDelivery()
        request = SyncRequest(SyncLevel.COMMITTED)
        try:
            session.enter_sync_point("checkpoint")
            channel.add_request(request)
            while not session.backend.wait_until(
                lambda: request.is_done or channel.failure is not None or not session.is_usable, POLL_SECONDS
            ):
                self.is_delayed = True
                if is_cancelled.is_set():
                    return False
            if channel.failure is not None:
                if not self._is_urgent():
                    return False
                session.commit()
        except Exception as error:
            if not session.faults.has_error(error):
                raise
            if not isinstance(error, ClusterError):  # ThreadRollbacks delivers those.
                delivery.unraised_error = error.with_traceback(None)
        finally:
            channel.cancel_request(request)
            session.waiter.delivery = delivery
        return True


class _LaunchCanceller:
    """A WaitObserver for the launch of a write. During the pause, no other launch is unfinished."""

    def __init__(self, session: Session, is_cancelled: threading.Event) -> None:
        self._channel, self._is_cancelled = session.channel, is_cancelled

    def update(self, waited_seconds: float) -> None:
        if self._is_cancelled.is_set():
            self._channel.cancel_launches(ClusterError("the checkpoint was cancelled"))

    def finish(self) -> None:
        pass
