"""The threads of a checkpoint. A request to a store can block for ever, so no waiting thread sends one."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import Any, Generic, TypeVar

from reorder.files.checkpoints.objects import OBJECT_PREFIX
from reorder.primitives.block_store import BlockStore

POLL_SECONDS = 0.25
PROBE_INTERVAL = 2.0
_PROBE_KEY = f"{OBJECT_PREFIX}/probe"
"""Beside the objects of the writes, whose prefix a store may throttle or block alone. A prune ignores it."""

Result = TypeVar("Result")


class RequestPool(ThreadPoolExecutor):
    """Once the main thread has ended, a pool refuses work. This one then runs it in the calling thread."""

    def __init__(self, thread_count: int) -> None:
        super().__init__(thread_count, "reorder-checkpoint")

    def submit(self, function: Callable[..., Result], /, *arguments: Any, **options: Any) -> Future[Result]:
        if threading.main_thread().is_alive():
            return super().submit(function, *arguments, **options)
        future = Future[Result]()
        future.set_result(function(*arguments, **options))
        return future


class BackgroundWrite(Generic[Result]):
    """Calls function(is_cancelled) in a thread that may be abandoned."""

    def __init__(self, function: Callable[[threading.Event], Result]) -> None:
        self.is_cancelled, self.has_finished = threading.Event(), threading.Event()
        self._outcome = Future[Result]()
        threading.Thread(
            target=self._run, args=[function], name="reorder-checkpoint-write", daemon=True
        ).start()

    def _run(self, function: Callable[[threading.Event], Result]) -> None:
        try:
            self._outcome.set_result(function(self.is_cancelled))
        except BaseException as error:
            self._outcome.set_exception(error)
        finally:
            self.has_finished.set()

    @property
    def has_succeeded(self) -> bool:
        return self._outcome.done() and self._outcome.exception() is None

    def get_result(self) -> Result:
        return self._outcome.result()

    def wait_for_result(self, probe: "StoreProbe") -> Result:
        try:
            while not self.has_finished.wait(POLL_SECONDS):
                probe.check_store()
        finally:
            self.is_cancelled.set()
        return self.get_result()


class StoreProbe:
    """Tells a slow write from one whose store does not answer reads or writes."""

    def __init__(self, store: BlockStore, timeout: float) -> None:
        self._store, self._timeout = store, timeout
        self._request: BackgroundWrite[None] | None = None
        self._check_time, self._waited_seconds = time.monotonic(), 0.0

    def check_store(self) -> None:
        """Call this several times a second. The time in which this process is suspended does not count."""
        previous_time, self._check_time = self._check_time, time.monotonic()
        self._waited_seconds += min(self._check_time - previous_time, 1.0)
        if self._request is None or self._request.has_finished.is_set():
            if self._waited_seconds >= min(PROBE_INTERVAL, self._timeout):
                self._request, self._waited_seconds = BackgroundWrite(self._send_request), 0.0
        elif self._waited_seconds > self._timeout:
            raise TimeoutError(f"url={self._store.url!r} has not answered for {self._timeout:g} s")

    def _send_request(self, is_cancelled: threading.Event) -> None:
        with suppress(OSError):
            self._store.read_object(_PROBE_KEY)
            self._store.put_object(_PROBE_KEY, [b""], sync=False)
            self._store.delete_objects([_PROBE_KEY])
