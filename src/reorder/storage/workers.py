"""Worker threads whose results return to the event loop."""

import errno
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import TypeVar

from reorder.storage.interface import CorruptSegmentError

Result = TypeVar("Result")
Scheduler = Callable[[Callable[[], None]], object]

_TRANSIENT_ERRORS = {errno.EMFILE, errno.ENFILE, errno.ENOMEM}
_RETRY_INTERVAL_SECONDS = 0.05


class WorkerPool:
    """Threads start on demand. An exception in a function is raised on the event loop."""

    def __init__(self, name: str, thread_count: int, call_soon_threadsafe: Scheduler) -> None:
        self._executor = ThreadPoolExecutor(thread_count, f"reorder-{name}")
        self._call_soon_threadsafe = call_soon_threadsafe
        self.is_closed = False

    def submit(
        self, function: Callable[[], Result], callback: Callable[[Result], None]
    ) -> Callable[[], None]:
        """Return a function that blocks until function has run."""
        if self.is_closed:
            return lambda: None
        future = self._executor.submit(function)
        future.add_done_callback(lambda _: self.schedule(partial(self._deliver, future, callback)))
        return partial(_wait_for_future, future)

    def submit_read(self, function: Callable[[], Result], callback: Callable[[Result | None], None]) -> None:
        """Like submit, with the result None if the segment that function reads is corrupt or unreadable.

        That result makes the owner forget the segment, so a lack of descriptors or memory is retried instead.
        """

        def retry_function() -> Result | None:
            while not self.is_closed:
                try:
                    return function()
                except CorruptSegmentError:
                    break
                except OSError as error:
                    if error.errno not in _TRANSIENT_ERRORS:
                        break
                    time.sleep(_RETRY_INTERVAL_SECONDS)
            return None

        self.submit(retry_function, callback)

    def schedule(self, callback: Callable[[], None]) -> None:
        """Run callback on the event loop, unless the pool closes first."""
        if not self.is_closed:
            self._call_soon_threadsafe(lambda: None if self.is_closed else callback())

    def close(self) -> None:
        """Wait for the functions that were submitted, and drop their callbacks."""
        self.is_closed = True
        self._executor.shutdown()

    @staticmethod
    def _deliver(future: Future[Result], callback: Callable[[Result], None]) -> None:
        callback(future.result())


def _wait_for_future(future: Future[Result]) -> None:
    future.result()
