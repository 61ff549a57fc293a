"""Serves the reads and sync points of the user's thread as the pipeline reaches their positions."""

from reorder.driver.core.commit import Committer
from reorder.driver.core.observation import ObservationTracker
from reorder.driver.core.reads import BlockReader, BypassingRead, ReadRequest
from reorder.driver.core.requests import BlockRequest, SyncLevel, SyncRequest
from reorder.driver.core.tables import RenameTables
from reorder.driver.core.window import Window
from reorder.driver.entry import Entry, Failure
from reorder.errors import DiscardedArrayError
from reorder.protocol.identifiers import LaunchPosition

_DISK_LEVELS = (SyncLevel.SNAPSHOT, SyncLevel.DURABLE)


def _is_after(entry: Entry | None, request: SyncRequest) -> bool:
    return entry is None or entry.position > request.position


class RequestQueue:
    def __init__(
        self,
        window: Window,
        committer: Committer,
        tables: RenameTables,
        observations: ObservationTracker,
        reader: BlockReader,
    ) -> None:
        self._window = window
        self._committer = committer
        self._tables = tables
        self._observations = observations
        self.reader = reader
        self.requests: list[SyncRequest] = []

    def add_request(self, request: SyncRequest) -> None:
        if isinstance(request, BypassingRead):
            request.position = min(request.position, self._find_last_write(request))
        self.requests.append(request)

    def _find_last_write(self, request: BypassingRead) -> LaunchPosition:
        """Return a position from which on every register of request has the expression that it reads."""
        position, entries = request.position, self._window.get_entries()
        if request.matches_table(self._tables.committed):
            position = LaunchPosition(0)
        elif entries:
            position = LaunchPosition(entries[0].position - max(1, entries[0].load.launches))
        for key, expression in request.expressions.items():
            value = self._tables.retired.get(key)
            for entry in entries:
                # A change of the recorded views writes the register too, but keeps its expression.
                if value is None or value.expression is not expression:
                    position = max(position, entry.position)
                value = entry.writes.get(key, value)
        return position

    def remove_request(self, request: SyncRequest) -> None:
        if request in self.requests:
            self.requests.remove(request)
        if self.reader.request is request:
            self.reader.cancel_pulls()

    def discard_requests(self, failure: Failure) -> None:
        self.requests = [request for request in self.requests if not request.is_affected_by(failure)]
        self.reader.cancel_pulls()

    def _has_retired(self, request: SyncRequest) -> bool:
        return _is_after(self._window.get_oldest_entry(), request)

    def _accepts_uncommitted(self, request: SyncRequest) -> bool:
        if request.level == SyncLevel.PRINTABLE:
            return not self._observations.withholds_text
        return request.level == SyncLevel.OBSERVABLE

    def _needs_cut(self, request: SyncRequest) -> bool:
        if self._accepts_uncommitted(request):
            return not self._observations.can_observe(request.position)
        if request.level in _DISK_LEVELS:
            return not request.is_done
        if request.level == SyncLevel.COMMIT_HINT and not self._window.dispatcher.can_replicate:
            return False
        return not _is_after(self._committer.get_oldest_entry(), request)

    @property
    def awaits_commit(self) -> bool:
        """An earlier cut would copy versions that the request's own launches may still overwrite."""
        return any(self._has_retired(request) and self._needs_cut(request) for request in self.requests)

    @property
    def will_await_commit(self) -> bool:
        return not all(map(self._accepts_uncommitted, self.requests))

    @property
    def has_unawaited_block(self) -> bool:
        """Whether the program has left a `deferred(wait=False)` block that runs, and waits for nothing."""
        return set(map(type, self.requests)) == {BlockRequest}

    def get_durability_request(self) -> SyncRequest | None:
        requests = self.requests if self._window.is_empty else ()
        return next((item for item in requests if item.level in _DISK_LEVELS and not item.is_done), None)

    def serve_requests(self) -> None:
        for request in self.requests:
            if request.is_done or not self._has_retired(request) or self._needs_cut(request):
                continue
            if self._accepts_uncommitted(request):
                self._observations.record_observation(request.position)
                if request.level == SyncLevel.PRINTABLE:
                    self._observations.printed_position = request.position
            if isinstance(request, ReadRequest):
                self._serve_read(request)
            else:
                request.finish()
        if self.requests:
            self.requests = [request for request in self.requests if not request.is_done]

    def _serve_read(self, request: ReadRequest) -> None:
        dispatcher = self._window.dispatcher
        # The inputs of a Fault do not keep their arrays alive, so they can even die during the read.
        if not all(map(self._tables.is_live, request.versions.values())):
            self.fail_reads(DiscardedArrayError("the value has been overwritten, dropped or rolled back"))
        elif not request.missing_parts:
            request.finish()
        elif self.reader.request is None and dispatcher.can_dispatch:
            self.reader.send_pulls(request, dispatcher.view)

    def fail_reads(self, error: Exception) -> None:
        self.reader.cancel_pulls()
        for request in self.requests:
            if isinstance(request, ReadRequest) and not request.is_done:
                request.finish(error)
