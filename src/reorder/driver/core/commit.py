"""Group commit: copies the new versions of a cut to their backups, then has the coordinators record it."""

from collections import Counter

from reorder.driver.core.cut_policy import MIN_LARGE_CUT_BYTES, Backlog, CutPolicy, CutUrgency
from reorder.driver.core.dispatch import ENCODING_ERRORS, Dispatcher
from reorder.driver.core.durability import (
    Replacements,
    SnapshotChange,
    make_reference_error,
    make_snapshot_error,
)
from reorder.driver.core.limits import Limits
from reorder.driver.core.requests import SyncLevel, SyncRequest
from reorder.driver.core.tables import PendingCut, RenameTables
from reorder.driver.core.window import Window
from reorder.driver.entry import Entry
from reorder.errors import ClusterError, ClusterMemoryError, DataLostError
from reorder.protocol.cluster import CatalogFullError
from reorder.protocol.link import CoordinatorLink
from reorder.protocol.messages import FaultKind, TaskFault
from reorder.protocol.version import Version


class _Attempt:
    def __init__(
        self,
        cut: PendingCut,
        change: SnapshotChange,
        backlog: Backlog,
        urgency: CutUrgency,
        start_time: float,
    ) -> None:
        self.cut = cut
        self.change = change
        self.backlog = backlog
        self.urgency = urgency
        self.start_time = start_time
        self.durability_request: SyncRequest | None = None
        self.snapshot_error: ClusterError | None = None
        """Why the snapshot does not advance."""
        self.is_writing_snapshot = False
        self.volatile_versions: list[Version] = []
        """They need no space on disk, and are not yet copied."""
        self.sequence = 0
        self.is_proposed = False
        """The coordinators have been asked. Only their answer or a new View tells the outcome."""


class Committer:
    """At most one cut is in progress. Launches keep retiring behind it."""

    def __init__(
        self, tables: RenameTables, link: CoordinatorLink, policy: CutPolicy, statistics: Counter[str]
    ) -> None:
        self._tables = tables
        self._link = link
        self.policy = policy
        self._statistics = statistics
        self._attempt: _Attempt | None = None
        self._has_partial_copies = False
        """An abandoned cut has done part of the copying of the next one."""
        self._early_dispatcher: Dispatcher | None = None
        """That of the epoch in which copy_retired_versions has run for the next cut."""
        self._committed_entries: list[Entry] = []
        self.backlog = Backlog()
        """Retired after the cut in progress."""

    @property
    def is_idle(self) -> bool:
        return self._attempt is None

    @property
    def has_early_copies(self) -> bool:
        """Whether versions that no cut has committed may have backups."""
        return self._has_partial_copies

    @property
    def has_uncommitted_launches(self) -> bool:
        """Whether a retired launch, as opposed to a drop, has not yet committed."""
        return self.backlog.has_launches or (self._attempt is not None and self._attempt.backlog.has_launches)

    def get_oldest_entry(self) -> Entry | None:
        """Return the oldest entry that has retired and not committed."""
        entries = (self._attempt.backlog.entries if self._attempt else None) or self.backlog.entries
        return entries[0] if entries else None

    def list_uncommitted_entries(self) -> list[Entry]:
        """Return the entries that have retired and not committed."""
        return [*(self._attempt.backlog.entries if self._attempt else ()), *self.backlog.entries]

    def take_committed_entries(self) -> list[Entry]:
        entries, self._committed_entries = self._committed_entries, []
        return entries

    def retire_entry(self, entry: Entry, now: float) -> None:
        self.backlog.add_entry(entry, now, self.policy.estimate_replay_seconds(entry))
        self._tables.retire_entry(entry)

    def is_blocked(self, dispatcher: Dispatcher, is_durable: bool) -> bool:
        """Whether the next cut would need copies that too few members exist for."""
        return not dispatcher.can_replicate and (is_durable or bool(self._tables.get_unreplicated_versions()))

    def begin_cut(
        self, dispatcher: Dispatcher, urgency: CutUrgency, durability_request: SyncRequest | None, now: float
    ) -> None:
        if self._attempt is not None:
            raise RuntimeError(f"cut number={self._attempt.cut.number} is still in progress")
        if dispatcher.tree.replicas.open_count:
            # A late fault of an earlier command would hide one of the cut. The copies in flight continue.
            dispatcher.cancel_replication()
        self._early_dispatcher = None
        tables, snapshot = self._tables, self._tables.snapshot
        cut = tables.begin_cut()
        snapshot.record_changes(cut.values)
        change = snapshot.plan_retention(tables.committed, cut.values)
        attempt = self._attempt = _Attempt(cut, change, self.backlog, urgency, now)
        attempt.durability_request, self.backlog = durability_request, Backlog(now)
        replacements = Replacements({}, {}, {})
        if change.is_behind:
            replacements = snapshot.find_replacements(tables.retired, dispatcher.view, tables.stored_bytes)
            snapshot.has_replacements = any(replacements)
        if snapshot.is_blocked(cut.values):
            self._record_snapshot_error(attempt, True, "an array that was not durable has been lost")
        elif replacements.blocking:
            attempt.snapshot_error = make_reference_error(replacements.blocking.values())
        elif durability_request is not None or change.is_behind:
            is_complete = durability_request is not None and durability_request.level == SyncLevel.DURABLE
            change = snapshot.plan_advance(tables.retired, cut.values, is_complete)
            if dispatcher.can_replicate or not change.versions:
                attempt.change = change
        self._replicate(attempt, dispatcher)

    def _record_snapshot_error(self, attempt: _Attempt, is_lost: bool, detail: str) -> None:
        keys = self._tables.snapshot.keys.difference(attempt.cut.values)
        values = [value for key, value in self._tables.retired.items() if key not in keys]
        attempt.snapshot_error = make_snapshot_error(is_lost, detail, values)

    def _replicate(self, attempt: _Attempt, dispatcher: Dispatcher) -> None:
        versions = attempt.change.versions
        durable_versions = set(versions)
        attempt.volatile_versions = [
            item for item in attempt.cut.unreplicated if item not in durable_versions
        ]
        attempt.sequence, attempt.is_writing_snapshot = 0, bool(versions)
        if versions:
            is_background = attempt.urgency == CutUrgency.BACKGROUND
            attempt.sequence = dispatcher.replicate_versions(versions, True, is_background)
        elif attempt.volatile_versions:
            self._copy_volatile_versions(attempt, dispatcher)

    def _copy_volatile_versions(self, attempt: _Attempt, dispatcher: Dispatcher) -> None:
        versions, attempt.volatile_versions, attempt.is_writing_snapshot = (
            attempt.volatile_versions,
            [],
            False,
        )
        attempt.sequence = dispatcher.replicate_versions(
            versions, False, attempt.urgency == CutUrgency.BACKGROUND
        )

    def abandon_background_cut(self, dispatcher: Dispatcher, is_commit_required: bool) -> None:
        """End a background cut that copies dead versions, or that delays a cut with priority."""
        attempt = self._attempt
        if attempt is None or attempt.urgency != CutUrgency.BACKGROUND or attempt.is_proposed:
            return
        if is_commit_required or self._tables.dead_cut_bytes >= MIN_LARGE_CUT_BYTES:
            self._abandon_cut(attempt, dispatcher)

    def abandon_failed_cut(self, dispatcher: Dispatcher) -> None:
        """End the cut for which advance has returned an error, so that the next one tries again."""
        assert self._attempt is not None
        self._abandon_cut(self._attempt, dispatcher)

    def handle_epoch(self, dispatcher: Dispatcher) -> None:
        """End the cut in progress, which the coordinators have not recorded. Its copies serve the next."""
        if self._attempt is not None:
            self._abandon_cut(self._attempt, dispatcher)
        self._tables.forget_replication()

    def start_early_copies(self, dispatcher: Dispatcher, versions: list[Version]) -> None:
        """Copy versions for a cut that cannot begin yet."""
        dispatcher.replicate_versions(versions, durable=False, is_background=False)
        self._has_partial_copies = True

    def copy_retired_versions(self, window: Window, limits: Limits) -> None:
        """A cut will follow the launches of window, so copy what they leave alive while they run."""
        tables, dispatcher = self._tables, window.dispatcher
        if not self.is_idle or self._early_dispatcher is dispatcher or tables.new_bytes < MIN_LARGE_CUT_BYTES:
            return
        self._early_dispatcher, entries = dispatcher, window.get_entries()
        peak_bytes = tables.stored_bytes + sum(entry.load.nbytes for entry in entries)
        # The copies must not evict the blocks that the launches need.
        if not dispatcher.can_replicate or limits.replica_count * peak_bytes > limits.memory_bytes:
            return
        if versions := tables.get_unreplicated_versions({key for entry in entries for key in entry.writes}):
            self.start_early_copies(dispatcher, versions)

    def _abandon_cut(self, attempt: _Attempt, dispatcher: Dispatcher) -> None:
        dispatcher.cancel_replication()
        self._tables.abandon_cut(attempt.cut)
        attempt.backlog.extend(self.backlog)
        self._attempt, self.backlog, self._has_partial_copies = None, attempt.backlog, True
        self._statistics["cuts_abandoned"] += 1

    def advance(self, dispatcher: Dispatcher, now: float) -> ClusterError | None:
        """Take the next step of the cut. An error means that a required cut cannot commit."""
        attempt, replicas = self._attempt, dispatcher.tree.replicas
        if attempt is None or attempt.is_proposed or replicas.value < attempt.sequence:
            return None
        if replicas.fault is not None and replicas.fault.key[0] == attempt.sequence:
            return self._handle_fault(attempt, dispatcher, replicas.fault, now)
        if attempt.volatile_versions:
            self._copy_volatile_versions(attempt, dispatcher)
            return None
        cut, change = attempt.cut, attempt.change
        if cut.values or change.durable_values or change.superseded:
            try:
                self._link.request_commit(dispatcher.view.epoch, self._tables.make_cut_message(cut, change))
            except CatalogFullError as cause:
                return self._fail_cut(attempt, dispatcher, ClusterMemoryError(str(cause)), now)
            except ENCODING_ERRORS as cause:
                error = ClusterError(f"the description of an array could not be encoded: {cause!r}")
                return self._fail_cut(attempt, dispatcher, error, now)
            attempt.is_proposed = True
            if set(cut.added).issuperset(change.versions) and not self._has_partial_copies:
                copied_bytes = sum(version.nbytes for version in cut.added)
                self.policy.record_copy(copied_bytes, now - attempt.start_time)
        else:
            self._finish_attempt(attempt)
        return None

    def _handle_fault(
        self, attempt: _Attempt, dispatcher: Dispatcher, fault: TaskFault, now: float
    ) -> ClusterError | None:
        tables, cut = self._tables, attempt.cut
        is_lost, detail = fault.kind == FaultKind.DATA_LOST, fault.detail.decode()
        if is_lost:
            tables.snapshot.record_loss(tables.committed)
        if attempt.is_writing_snapshot:
            attempt.change = tables.snapshot.plan_retention(tables.committed, cut.values)
            self._record_snapshot_error(attempt, is_lost, detail)
            self._has_partial_copies = True
            self._replicate(attempt, dispatcher)
            return self.advance(dispatcher, now)
        lost_versions = {item for item in cut.unreplicated if is_lost and item.id == fault.key[2]}
        if lost_versions := lost_versions.difference(cut.added, tables.lost_versions):
            tables.lost_versions |= lost_versions  # The next cut is planned without them.
            self._abandon_cut(attempt, dispatcher)
            return None
        error_type = DataLostError if is_lost else ClusterMemoryError
        error = error_type(f"a copy of the data could not be stored ({detail})")
        return self._fail_cut(attempt, dispatcher, error, now)

    def _fail_cut(
        self, attempt: _Attempt, dispatcher: Dispatcher, error: ClusterError, now: float
    ) -> ClusterError | None:
        if attempt.urgency == CutUrgency.REQUIRED:
            return error
        self._abandon_cut(attempt, dispatcher)
        self.policy.record_failure(now)
        return None

    def handle_cut_number(self, cut_number: int) -> None:
        """The coordinators have recorded every cut up to cut_number."""
        attempt = self._attempt
        if attempt is not None and attempt.is_proposed and attempt.cut.number == cut_number:
            self._statistics["cuts_committed"] += 1
            self._finish_attempt(attempt)

    def _finish_attempt(self, attempt: _Attempt) -> None:
        self._attempt, self._has_partial_copies = None, False
        self._tables.commit_cut(attempt.cut, attempt.change)
        if (request := attempt.durability_request) is not None:
            if request.level == SyncLevel.DURABLE and attempt.snapshot_error is None:
                self._tables.snapshot.is_active = True
            request.finish(attempt.snapshot_error)
        self._tables.reduced_versions.forget_entries(attempt.backlog.entries)
        self._committed_entries += attempt.backlog.entries

    def discard_uncommitted(self) -> list[Entry]:
        """Return to the committed table, and return the entries that had retired since, oldest first."""
        entries = [*(self._attempt.backlog.entries if self._attempt else []), *self.backlog.entries]
        self._attempt, self.backlog, self._has_partial_copies = None, Backlog(), False
        self._early_dispatcher = None
        self._tables.reduced_versions.forget_entries(entries)
        self._tables.discard_uncommitted()
        return entries
