"""Deletes the arrays in scratch that no commit, snapshot, uncommitted launch or possible retry refers to.

The name of an array begins with the epoch in which its client attached. A client ignores later epochs, so one
that has been replaced, and does not know it yet, cannot delete the arrays of its successor. The name
ends with the ids of the coordinators' directories, because a copied cluster has the prefix of its original.
"""

import logging
import secrets
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from itertools import chain
from queue import Empty, SimpleQueue
from typing import NamedTuple

from reorder.driver.channel import Channel
from reorder.driver.core.machine import DriverCore
from reorder.driver.entry import Entry
from reorder.driver.frontend.failed_exports import FailedExports
from reorder.driver.launch import Value
from reorder.primitives.block_store import BlockStore
from reorder.primitives.contexts import contextmanager
from reorder.primitives.scratch_arrays import find_scratch_names

POLL_SECONDS = 0.25
LATE_WRITE_SECONDS = 2.0
"""After a deletion the store is listed again, because a squashed task may still have been writing."""
RETRY_SECONDS = 10.0
INSPECTION_TIMEOUT = COLLECTION_TIMEOUT = 5.0
DELETION_THREAD_COUNT = 8

_logger = logging.getLogger(__name__)


class _References(NamedTuple):
    values: list[Value]
    entries: list[Entry]
    """Those that have not committed."""

    @classmethod
    def capture(cls, core: DriverCore) -> "_References | None":
        """Return None if the client no longer knows what has committed."""
        if core.fatal_error is not None:
            return None
        values = [*core.tables.committed.values(), *core.tables.snapshot.superseded.values()]
        return cls(values, [*core.committer.list_uncommitted_entries(), *core.window.get_entries()])

    def find_names(self) -> set[str]:
        values = chain(self.values, *[filter(None, list(entry.writes.values())) for entry in self.entries])
        stages = (record.stage for entry in self.entries for record in entry.records)
        operands = (operand for stage in stages for operand in stage.operands)
        expressions = chain((item.expression for item in values), (item.expression for item in operands))
        return find_scratch_names(expressions)


def _delete_array(store: BlockStore, prefix: str) -> None:
    """The next launch waits for this, and each unlink frees many pages or waits for a file server."""
    if not store.is_remote:
        keys = [f"{prefix}/{name}" for name in store.list_names(prefix)]
        parts = [keys[index::DELETION_THREAD_COUNT] for index in range(DELETION_THREAD_COUNT)]
        # No thread can start at the exit of the interpreter. delete_prefix repeats whatever has failed.
        with suppress(RuntimeError), ThreadPoolExecutor(DELETION_THREAD_COUNT, "reorder-deletion") as pool:
            pool.map(store.delete_objects, parts)
    store.delete_prefix(prefix)


class ScratchCollector:
    def __init__(
        self,
        channel: Channel,
        core: DriverCore,
        stores: list[BlockStore],
        prefix: str,
        directory_ids: list[str],
    ) -> None:
        """The arrays of the cluster are below prefix in each of stores."""
        assert channel.view is not None
        self._channel, self._core, self._stores, self._prefix = channel, core, stores, prefix
        self._epoch = channel.view.epoch
        self._directory_ids = directory_ids
        self._names: set[str] = set()
        """The arrays that may have objects."""
        self._pinned_names: set[str] = set()
        """Those of the launch that is being planned or run."""
        self.failed_exports = FailedExports()
        self._kept_names: set[str] = set()
        """Those of failed_exports at the last collection."""
        self._listing_time: float | None = 0.0
        self._cut_number = -1
        self._is_settled = False
        """Every array was committed at _cut_number, so none can die before the next cut."""
        self._deletion_lock = threading.Lock()
        self._requests: SimpleQueue[threading.Event | None] = SimpleQueue()
        """Each event is set after the next collection. None ends the thread."""
        self._thread = threading.Thread(target=self._run_loop, name="reorder-scratch", daemon=True)
        self._thread.start()

    def create_name(self) -> str:
        """Return the name of a new array, which is safe from deletion until unpin_names."""
        self._pinned_names.add(
            name := f"{self._epoch}-{secrets.token_hex(12)}-{'.'.join(self._directory_ids)}"
        )
        self._names.add(name)
        self._is_settled = False
        return name

    def unpin_names(self) -> None:
        if self._pinned_names:
            self._pinned_names, self._is_settled = set(), False

    @contextmanager
    def pause_deletion(self) -> Iterator[None]:
        """Surround a launch that writes an array which is dead already."""
        try:
            with self._deletion_lock:
                yield
        finally:
            self._listing_time = 0.0

    @property
    def has_arrays(self) -> bool:
        return bool(self._names)

    def wait_for_collection(self, is_blocking: bool = True) -> None:
        """Wait briefly until dead arrays are deleted. A larger one is deleted while the next is written."""
        self._requests.put(is_done := threading.Event())
        is_done.wait(COLLECTION_TIMEOUT if is_blocking else 0)

    def _run_loop(self) -> None:
        is_done: threading.Event | None = threading.Event()
        while is_done is not None:
            self._collect_garbage()
            is_done.set()
            with suppress(Empty):
                is_done = self._requests.get(timeout=POLL_SECONDS)

    def _collect_garbage(self) -> None:
        is_listing_due = self._listing_time is not None and self._listing_time <= time.monotonic()
        is_unchanged = self._is_settled and self._cut_number == self._core.tables.cut_number
        is_unchanged &= self._kept_names == self.failed_exports.get_names()
        if not is_listing_due and (is_unchanged or not self._names or self._is_retry_pending):
            return
        try:
            with self._deletion_lock:
                self._delete_dead_arrays(is_listing_due)
        except Exception as error:
            _logger.warning("Objects in scratch could not be deleted: %s: %s", type(error).__name__, error)
            self._listing_time = time.monotonic() + RETRY_SECONDS

    @property
    def _is_retry_pending(self) -> bool:
        return self._listing_time is not None and self._listing_time > time.monotonic() + LATE_WRITE_SECONDS

    def _delete_dead_arrays(self, is_listing_due: bool) -> None:
        if is_listing_due:
            self._listing_time = None
            names = (name for store in self._stores for name in store.list_names(self._prefix))
            self._names.update(filter(self._is_own_name, names))
        # A name is pinned before it is listed here, and in an entry or kept before it is unpinned.
        self._cut_number, self._is_settled = self._core.tables.cut_number, True
        candidates = self._names.copy() - self._pinned_names
        self._kept_names = self.failed_exports.get_names()
        candidates -= self._kept_names
        references = Future[_References | None]()
        self._channel.post(lambda: references.set_result(_References.capture(self._core)))
        if (captured := references.result(INSPECTION_TIMEOUT)) is None:
            return
        if candidates := candidates - captured._replace(entries=[]).find_names():
            self._is_settled = False
            for name in candidates - captured._replace(values=[]).find_names():
                for store in self._stores:
                    _delete_array(store, f"{self._prefix}/{name}")
                self._names.discard(name)
                self._listing_time = time.monotonic() + LATE_WRITE_SECONDS

    def _is_own_name(self, name: str) -> bool:
        """A probe has no ids. One shared id suffices, because a coordinator may be down or replaced."""
        epoch, _, remainder = name.partition("-")
        name_ids = set(remainder.partition("-")[2].split("."))
        return epoch.isdecimal() and int(epoch) <= self._epoch and bool(name_ids & {"", *self._directory_ids})

    def close(self) -> None:
        """Delete what the last commit has dropped. Call this while the channel is still open."""
        self.failed_exports.discard_launches()
        self._requests.put(None)
        self._thread.join()
        self._listing_time = 0.0
        self._collect_garbage()
