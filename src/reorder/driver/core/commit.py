"""Group commit: copies the new versions of a cut to their backups, then has the coordinators record it."""

from collections import Counter

from reorder.driver.core.cut_policy import MIN_LARGE_CUT_BYTES, Backlog, CutPolicy, CutUrgency
from reorder.driver.core.dispatch import ENCODING_ERRORS, Dispatcher
from reorder.driver.core.durability import DurablePart
from reorder.driver.core.requests import SyncRequest
from reorder.driver.core.tables import PendingCut, RenameTables, make_cut_message
from reorder.driver.entry import Entry
from reorder.errors import ClusterError, ClusterMemoryError, DataLostError
from reorder.protocol.cluster import CatalogFullError
from reorder.protocol.link import CoordinatorLink
from reorder.protocol.messages import FaultKind, TaskFault
from reorder.protocol.version import Version


class _Attempt:
    def __init__(self, cut: PendingCut, backlog: Backlog, urgency: CutUrgency, start_time: float) -> None:
        self.cut = cut
        self.backlog = backlog
        self.urgency = urgency
        self.start_time = start_time
        self.durability_request: SyncRequest | None = None
        self.live_keys: set[str] = set()
        """The arrays that durability_request saves."""
        self.durability_error: ClusterError | None = None
        """Why the first plan has failed."""
        self.plans: list[DurablePart] = []
        """The plan being tried, then the ones that save less, in case a disk is full."""
        self.is_saving_required = False
        """The versions of the last plan go first, so that the optional ones cannot take their disk space."""
        self.volatile_versions: list[Version] = []
        """Not in the plan, and not yet copied."""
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
        self._committed_entries: list[Entry] = []
        self.backlog = Backlog()
        """Retired after the cut in progress."""

    @property
    def has_required_cut(self) -> bool:
        return self._attempt is not None and self._attempt.urgency == CutUrgency.REQUIRED

    @property
    def is_idle(self) -> bool:
        return self._attempt is None

    @property
    def has_uncommitted_launches(self) -> bool:
        """Whether a retired launch, as opposed to a drop, has not yet committed."""
        return self.backlog.has_launches or (self._attempt is not None and self._attempt.backlog.has_launches)

    def get_oldest_entry(self) -> Entry | None:
        """Return the oldest entry that has retired and not committed."""
        entries = (self._attempt.backlog.entries if self._attempt else None) or self.backlog.entries
        return entries[0] if entries else None

    def take_committed_entries(self) -> list[Entry]:
        entries, self._committed_entries = self._committed_entries, []
        return entries

    def retire_entry(self, entry: Entry, now: float) -> None:
        self.backlog.add_entry(entry, now)
        self._tables.retire_entry(entry)

    def is_blocked(self, dispatcher: Dispatcher, is_durable: bool) -> bool:
        """Whether the next cut would need copies that too few members exist for."""
        if dispatcher.can_replicate:
            return False
        if is_durable or self._tables.get_unreplicated_versions():
            return True
        durability = self._tables.durability
        if not all(
            durability.versions.issuperset(v.versions) for v in self._tables.find_required_values().values()
        ):
            return True
        return not dispatcher.can_dispatch and bool(durability.keys and self.backlog.entries)

    def begin_cut(
        self, dispatcher: Dispatcher, urgency: CutUrgency, durability_request: SyncRequest | None, now: float
    ) -> None:
        if self._attempt is not None:
            raise RuntimeError(f"cut number={self._attempt.cut.number} is still in progress")
        if dispatcher.tree.replicas.open_count:
            # A late fault of an earlier command would hide one of the cut. The copies in flight continue.
            dispatcher.cancel_replication()
        tables = self._tables
        if durability_request is not None:
            tables.durability.lost_versions.clear()
        cut = tables.begin_cut()
        attempt = self._attempt = _Attempt(cut, self.backlog, urgency, now)
        attempt.durability_request, self.backlog = durability_request, Backlog(now)
        attempt.live_keys = set(tables.retired) if durability_request is not None else set()
        attempt.plans = self._plan_durable_parts(cut, durability_request is not None)
        tables.durability.begin_part(attempt.plans[0])
        if len(attempt.plans) > 1 and (versions := attempt.plans[-1].versions):
            attempt.is_saving_required = True
            attempt.sequence = dispatcher.replicate_versions(versions, True, urgency == CutUrgency.BACKGROUND)
        else:
            self._replicate(attempt, dispatcher)

    def _plan_durable_parts(self, cut: PendingCut, is_requested: bool) -> list[DurablePart]:
        """Return plans for all live arrays, for those that cut writes, and for the required ones alone."""
        tables, durability = self._tables, self._tables.durability
        required = cut.required_values
        if not (is_requested or required) and durability.keys.isdisjoint(cut.values):
            return [DurablePart([], {})]
        written = {key: value for key, value in cut.values.items() if value is not None}
        plans: list[DurablePart] = []
        for optional in (tables.retired, written, {}):
            values = {key: value for key, value in optional.items() if not durability.is_lost(value)}
            plan = durability.plan_part(required | values, written)
            if not plans or len(plan.versions) < len(plans[-1].versions):
                plans.append(plan)
        return plans

    def _replicate(self, attempt: _Attempt, dispatcher: Dispatcher) -> None:
        """Save the versions of the plan first. The other new versions need no space on disk."""
        durable_versions = attempt.plans[0].versions
        saved = set(durable_versions)
        attempt.volatile_versions = [version for version in attempt.cut.unreplicated if version not in saved]
        attempt.sequence = 0
        if durable_versions:
            is_background = attempt.urgency == CutUrgency.BACKGROUND
            attempt.sequence = dispatcher.replicate_versions(durable_versions, True, is_background)
        elif attempt.volatile_versions:
            self._copy_volatile_versions(attempt, dispatcher)

    def _copy_volatile_versions(self, attempt: _Attempt, dispatcher: Dispatcher) -> None:
        versions, attempt.volatile_versions = attempt.volatile_versions, []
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
        was_saving_required, attempt.is_saving_required = attempt.is_saving_required, False
        if replicas.fault is not None and replicas.fault.key[0] == attempt.sequence:
            return self._handle_fault(attempt, dispatcher, replicas.fault, now)
        if was_saving_required:
            self._replicate(attempt, dispatcher)
            return None
        if attempt.volatile_versions:
            self._copy_volatile_versions(attempt, dispatcher)
            return None
        durable = attempt.plans[0]
        if attempt.cut.values or durable.values:
            try:
                self._link.request_commit(dispatcher.view.epoch, make_cut_message(attempt.cut, durable))
            except CatalogFullError as cause:
                return self._fail_cut(attempt, dispatcher, ClusterMemoryError(str(cause)), now)
            except ENCODING_ERRORS as cause:
                error = ClusterError(f"the description of an array could not be encoded: {cause!r}")
                return self._fail_cut(attempt, dispatcher, error, now)
            attempt.is_proposed = True
            if not durable.versions and not self._has_partial_copies:
                copied_bytes = sum(version.nbytes for version in attempt.cut.added)
                self.policy.record_copy(copied_bytes, now - attempt.start_time)
        else:
            self._finish_attempt(attempt)
        return None

    def _handle_fault(
        self, attempt: _Attempt, dispatcher: Dispatcher, fault: TaskFault, now: float
    ) -> ClusterError | None:
        error_type = DataLostError if fault.kind == FaultKind.DATA_LOST else ClusterMemoryError
        error = error_type(f"a copy of the data could not be stored ({fault.detail.decode()})")
        if fault.kind == FaultKind.DATA_LOST:
            cut, lost_versions = attempt.cut, self._tables.durability.lost_versions
            versions = {
                item for item in (*attempt.plans[0].versions, *cut.unreplicated) if item.id == fault.key[2]
            }
            if versions := versions.difference(cut.added, lost_versions):
                self._tables.durability.record_loss(versions, self._tables.committed)
                self._restart_cut(attempt, dispatcher, error)
                return None
        elif not (keys := self._tables.find_oversized_successors(attempt.cut)):
            # Suspended versions take space, but only a required cut rolls their writes back if it fails.
            if attempt.urgency == CutUrgency.REQUIRED and self._tables.release_suspended_versions():
                dispatcher.send_frees(self._tables.versions.take_freed())
                self._abandon_cut(attempt, dispatcher)
                return None
        elif len(attempt.plans) == 1:
            self._tables.durability.unsaveable_keys.update(keys)
            self._restart_cut(attempt, dispatcher, error)
            return None
        if len(attempt.plans) == 1:
            return self._fail_cut(attempt, dispatcher, error, now)
        del attempt.plans[0]
        attempt.durability_error = attempt.durability_error or error
        self._replicate(attempt, dispatcher)
        return self.advance(dispatcher, now)

    def _restart_cut(self, attempt: _Attempt, dispatcher: Dispatcher, error: ClusterError) -> None:
        """The next cut is planned without the arrays that have caused error."""
        if attempt.durability_request is not None:
            attempt.durability_request.finish(error)
        self._abandon_cut(attempt, dispatcher)

    def record_unsaveable_values(self) -> None:
        """The disks are full. The committed arrays of the cut stay, and must not fail the next cut too."""
        assert self._attempt is not None
        keys = self._attempt.plans[-1].values.keys() - self._attempt.cut.values.keys()
        self._tables.durability.unsaveable_keys.update(keys)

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
        self._tables.commit_cut(attempt.cut, attempt.plans[0])
        if attempt.durability_request is not None:
            if attempt.durability_error is None:
                self._tables.saved_keys = attempt.cut.saved_keys | attempt.live_keys
            attempt.durability_request.finish(attempt.durability_error)
        self._tables.reduced_versions.forget_entries(attempt.backlog.entries)
        self._committed_entries += attempt.backlog.entries

    def discard_uncommitted(self) -> list[Entry]:
        """Return to the committed table, and return the entries that had retired since, oldest first."""
        entries = [*(self._attempt.backlog.entries if self._attempt else []), *self.backlog.entries]
        self._attempt, self.backlog, self._has_partial_copies = None, Backlog(), False
        self._tables.reduced_versions.forget_entries(entries)
        self._tables.discard_uncommitted()
        return entries
