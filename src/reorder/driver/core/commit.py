"""Group commit: copies the new versions of a cut to their backups, then has the coordinators record it."""

from collections.abc import Callable

from reorder.driver.core.dispatch import Dispatcher
from reorder.driver.core.tables import DurablePart, PendingCut, RenameTables, make_cut_message
from reorder.driver.entry import Entry
from reorder.errors import ClusterError, ClusterMemoryError, DataLostError
from reorder.protocol.link import CoordinatorLink
from reorder.protocol.messages import FaultKind

COPY_TIME_FACTOR = 10
"""A busy cluster runs this many times as long as a cut would take before it takes one unasked."""
MAX_INTERVAL_FACTOR = 60
MIN_TIMED_BYTES = 1 << 24
"""The duration of a smaller cut says little about bandwidth."""


class DurabilityRequest:
    """One call of sync(durable=True)."""

    def __init__(self) -> None:
        self.is_done = False
        self.error: ClusterError | None = None


class _Attempt:
    def __init__(self, cut: PendingCut, entries: list[Entry], request: DurabilityRequest | None) -> None:
        self.cut = cut
        self.entries = entries
        self.request = request
        self.plans: list[DurablePart] = []
        """The plan being tried, then the ones that save less if a lost array or a full disk defeats it."""
        self.sequence = self.nbytes = 0
        self.start_time = 0.0
        self.is_proposed = False
        """The coordinators have been asked. Only their answer or a new View tells the outcome."""


class Committer:
    """At most one cut is in progress. Launches keep retiring behind it."""

    def __init__(
        self, tables: RenameTables, link: CoordinatorLink, on_commit: Callable[[list[Entry]], None]
    ) -> None:
        self._tables = tables
        self._link = link
        self._on_commit = on_commit
        self._attempt: _Attempt | None = None
        self.retired_entries: list[Entry] = []
        """Retired after the cut in progress."""
        self._first_retire_time = self._last_retire_time = 0.0
        self._seconds_per_byte = 0.0
        self.durability_request: DurabilityRequest | None = None
        self.bytes_replicated = 0
        self.cut_count = 0

    @property
    def is_idle(self) -> bool:
        return self._attempt is None

    @property
    def has_uncommitted_launches(self) -> bool:
        """Whether a retired launch, as opposed to a drop, has not yet committed."""
        in_progress = self._attempt.entries if self._attempt else []
        return any(entry.origin for entries in (in_progress, self.retired_entries) for entry in entries)

    def get_last_uncommitted_entry(self) -> Entry | None:
        entries = self.retired_entries or (self._attempt.entries if self._attempt else [])
        return entries[-1] if entries else None

    def retire_entry(self, entry: Entry, now: float) -> None:
        if not self.retired_entries:
            self._first_retire_time = now
        self._last_retire_time = now
        self.retired_entries.append(entry)
        self._tables.retire_entry(entry)

    def has_interval_passed(self, interval: float, is_idle: bool, now: float) -> bool:
        """Whether a periodic cut is due. A costly one waits longer, because its versions may yet die."""
        if is_idle and now - self._last_retire_time >= interval:
            return True
        delay = COPY_TIME_FACTOR * self._seconds_per_byte * self._tables.new_bytes
        return now - self._first_retire_time >= min(max(interval, delay), MAX_INTERVAL_FACTOR * interval)

    def begin_cut(self, dispatcher: Dispatcher, request: DurabilityRequest | None, now: float) -> None:
        tables = self._tables
        nbytes = tables.new_bytes
        attempt = self._attempt = _Attempt(tables.begin_cut(), self.retired_entries, request)
        attempt.start_time, attempt.nbytes = now, nbytes
        self.retired_entries = []
        cut = attempt.cut
        written = {key: value for key, value in cut.values.items() if value is not None}
        # Dropping a saved array counts too: after x = x + 1, its successor is another array.
        if request is not None or not tables.durable_keys.isdisjoint(cut.values):
            attempt.plans = [tables.plan_durable_part(cut, values) for values in (tables.retired, written)]
        if tables.durable_keys.isdisjoint(written):
            attempt.plans.append(DurablePart([], {}))
        self._replicate(attempt, dispatcher)

    def _replicate(self, attempt: _Attempt, dispatcher: Dispatcher) -> None:
        durable_versions = attempt.plans[0].versions
        versions = durable_versions or attempt.cut.added
        attempt.sequence = dispatcher.replicate_versions(versions, bool(durable_versions)) if versions else 0

    def advance(self, dispatcher: Dispatcher, now: float) -> ClusterError | None:
        """Take the next step of the cut. An error means that the retired launches cannot commit."""
        attempt, replicas = self._attempt, dispatcher.tree.replicas
        if attempt is None or attempt.is_proposed or replicas.value < attempt.sequence:
            return None
        if replicas.fault is not None and replicas.fault.key[0] == attempt.sequence:
            error_type = DataLostError if replicas.fault.kind == FaultKind.DATA_LOST else ClusterMemoryError
            error = error_type(f"a copy of the data could not be stored ({replicas.fault.detail.decode()})")
            del attempt.plans[0]
            if not attempt.plans:
                return error
            self._finish_request(attempt, error)
            self._replicate(attempt, dispatcher)
            return self.advance(dispatcher, now)
        durable = attempt.plans[0]
        if attempt.cut.values or durable.values:
            attempt.is_proposed = True
            self.bytes_replicated += attempt.nbytes * (dispatcher.view.replica_count - 1)
            if attempt.nbytes >= MIN_TIMED_BYTES and not durable.versions:
                self._seconds_per_byte = (now - attempt.start_time) / attempt.nbytes
            self._link.request_commit(dispatcher.view.epoch, make_cut_message(attempt.cut, durable))
        else:
            self._finish_attempt(attempt)
        return None

    def handle_cut_number(self, cut_number: int) -> None:
        """The coordinators have recorded every cut up to cut_number."""
        if (
            (attempt := self._attempt) is not None
            and attempt.is_proposed
            and attempt.cut.number == cut_number
        ):
            self._tables.commit_cut(attempt.cut, attempt.plans[0])
            self.cut_count += 1
            self._finish_attempt(attempt)

    def _finish_attempt(self, attempt: _Attempt) -> None:
        self._attempt = None
        self._finish_request(attempt, None)
        self._on_commit(attempt.entries)

    def _finish_request(self, attempt: _Attempt, error: ClusterError | None) -> None:
        if (request := attempt.request) is not None:
            attempt.request = None
            if self.durability_request is request:
                self.durability_request = None
            request.error, request.is_done = error, True

    def abandon_uncommitted(self) -> list[Entry]:
        """Return to the committed table, and return the entries that had retired since, oldest first."""
        entries = [*(self._attempt.entries if self._attempt else []), *self.retired_entries]
        self._attempt, self.retired_entries = None, []
        self._tables.discard_uncommitted()
        return entries
