"""The driver's state machine: retires and commits entries, and decides what each fault or new epoch leads to.

Only the driver's I/O thread calls it. The front end reads its public attributes and posts calls.
"""

from collections import Counter, defaultdict, deque
from typing import NamedTuple

from msgspec.structs import astuple

from reorder.driver.core.commit import Committer, DurabilityRequest
from reorder.driver.core.dispatch import Dispatcher
from reorder.driver.core.reads import BlockReader, ReadRequest
from reorder.driver.core.tables import RenameTables
from reorder.driver.core.window import Window
from reorder.driver.entry import Entry, EntryState, Failure, Load, Prediction, StageRecord, TimelineEvent
from reorder.driver.settings import Settings
from reorder.errors import ClusterError, DataLostError, LaunchCancelledError, NodeLostError
from reorder.primitives.planning import ClusterShape
from reorder.protocol.cluster import CutCommitted, Notice, Rejected, Shutdown, View
from reorder.protocol.link import CoordinatorLink, DriverIdentity, LinkMessage
from reorder.protocol.messages import FaultKind, Fragment, Message, Missing, Report, TaskFault, TaskOutput
from reorder.protocol.network import Network

MAX_UNCOMMITTED_ENTRIES = 16384
FORCED_CUT_EPOCHS = 4
"""After more failures than this without a commit, whatever retires is committed at once."""
MAX_EPOCHS_WITHOUT_PROGRESS = 8
"""Work is abandoned once more failures than this have restarted it, over more than recovery_timeout."""
PREDICTION_LIFETIME = 2.0
"""Seconds that predictions are kept while the real driver launches nothing."""
MAX_TICK_SECONDS = 0.5
"""A longer gap between ticks means that this process was paused, which does not count toward a timeout."""


class Limits(NamedTuple):
    """What the members of the current epoch can take."""

    cluster_shape: ClusterShape
    window: Load
    capacity_bytes: int
    """For one copy of all data, in memory and on disk."""
    replica_count: int

    def can_store(self, stored_bytes: int, new_bytes: int) -> bool:
        """Small results may use a reserve, so that the arrays of a full cluster can still be inspected."""
        reserve_bytes = self.capacity_bytes // 20 if new_bytes < self.capacity_bytes // 200 else 0
        return stored_bytes + new_bytes <= self.capacity_bytes + reserve_bytes

    def get_prediction_limit(self, stored_bytes: int) -> Load:
        """Predictions leave half of the free capacity to real launches, in case they are wrong."""
        launches, tasks, nbytes = astuple(self.window)
        return Load(launches, tasks, min(nbytes, (self.capacity_bytes - stored_bytes) // 2))


def compute_limits(view: View, settings: Settings) -> Limits:
    memory_bytes = min(member.memory_bytes for member in view.members)
    storage_bytes = min(member.memory_bytes + member.disk_bytes for member in view.members)
    executor_bytes = min(member.memory_bytes // member.executor_count for member in view.members)
    max_block_elements = max(1, min(settings.max_block_elements, executor_bytes // 128))
    window_bytes = settings.max_window_bytes or memory_bytes * len(view.members) // 4
    return Limits(
        ClusterShape(len(view.shards), max_block_elements, settings.min_block_elements),
        Load(settings.max_window_launches, settings.max_window_tasks, window_bytes),
        int(0.9 * storage_bytes) * len(view.members) // view.replica_count,
        view.replica_count,
    )


class DriverCore:
    """After any batch of calls, call advance. The attributes below exist once is_attached is true."""

    limits: Limits
    tables: RenameTables
    committer: Committer

    def __init__(
        self, identity: DriverIdentity, coordinators: list[str], network: Network, settings: Settings
    ) -> None:
        self.settings = settings
        self.coordinators = coordinators
        self.link = CoordinatorLink(coordinators, identity, network)
        self.statistics: Counter[str] = Counter()
        self.timeline: deque[TimelineEvent] = deque(maxlen=10_000)
        self.window = Window(self.statistics, self._record_squash)
        self.view: View | None = None
        self.is_attached = False
        self.retired_load = Load()
        """end_load of the youngest retired entry."""
        self.released_outputs: deque[tuple[StageRecord, TaskOutput]] = deque()
        self.failure: Failure | None = None
        """While set, submitted entries are dropped: they are younger than the failure."""
        self.fatal_error: ClusterError | None = None
        self.seconds_without_quorum = 0.0
        self._network = network
        self._reader = BlockReader(network)
        self._commit_target: Entry | None = None
        self._last_entry: Entry | None = None
        self._effectful_kernels: set[bytes] = set()
        self._file_read_counts: Counter[bytes] = Counter()
        self._now = self._last_tick = self._last_contact = 0.0
        self._timers: defaultdict[str, float] = defaultdict(float)
        self._epochs_without_progress = 0

    def submit_entry(self, entry: Entry) -> None:
        if entry is self._last_entry:
            return
        self._last_entry = entry
        if self.failure is not None:
            if self.failure.entry is None and entry.origin is not None:
                self.failure.entry = entry
            self._record_squash(entry)
            return
        if self.has_effectful_kernel(entry):
            entry.side_effects = True
        self.window.add_entry(entry)

    def has_effectful_kernel(self, entry: Entry) -> bool:
        """Whether entry calls a user function that has attempted an external effect before."""
        return bool(self._effectful_kernels) and not self._effectful_kernels.isdisjoint(
            _get_user_kernels(entry)
        )

    def has_file_reading_kernel(self, entry: Entry) -> bool:
        """Whether a user function of entry keeps reading files. A single time may have been an import."""
        counts = self._file_read_counts
        return bool(counts) and any(counts[digest] > 1 for digest in _get_user_kernels(entry))

    def add_prediction(self, prediction: Prediction) -> bool:
        """Return False if later predictions of the same fork will be refused."""
        return self.failure is None and self.window.add_prediction(prediction)

    def discard_predictions(self) -> None:
        self.window.discard_predictions()

    def cancel_entry(self, entry: Entry) -> None:
        self.window.cancel_entry(entry)
        if self.failure is None or self.failure.entry is not entry:
            return
        if isinstance(self.failure.cause, TaskFault):
            self.failure = None
        else:
            # A rollback to the last cut also undoes older drops, which the front end has to learn.
            self.failure.entry = None

    def request_commit(self, entry: Entry | None, durability: DurabilityRequest | None = None) -> None:
        """Take a cut as soon as entry has retired."""
        self._commit_target = entry
        self.committer.durability_request = durability

    def acknowledge_failure(self, failure: Failure) -> None:
        if self.failure is failure:
            self.failure = None

    def start_read(self, request: ReadRequest) -> None:
        self._reader.request = request
        self._reader.send_pulls(self.window.dispatcher)

    def cancel_read(self) -> None:
        self._reader.cancel_request(self.window.dispatcher.view.epoch)

    def handle_message(self, peer: str, message: Message | LinkMessage, now: float) -> None:
        if not isinstance(message, Message):
            if (notice := self.link.handle_message(peer, message, now)) is not None:
                self._handle_notice(notice)
        elif self.is_attached and message.epoch == self.window.dispatcher.view.epoch:
            if isinstance(message, Report):
                self.window.dispatcher.tree.handle_report(peer, message)
            elif isinstance(message, Fragment | Missing):
                self._reader.handle_answer(message)

    def handle_link_failure(self, peer: str, now: float) -> None:
        if self.link.is_coordinator(peer):
            self.link.handle_link_failure(peer, now)
        elif self.view is not None and any(member.address == peer for member in self.view.members):
            self.window.dispatcher.network.failed_peers.add(peer)
            self.link.report_suspect(self.view.epoch, peer)

    def _handle_notice(self, notice: Notice) -> None:
        if isinstance(notice, View):
            self._install_view(notice)
        elif isinstance(notice, CutCommitted):
            if self.view is not None and notice.epoch == self.view.epoch:
                self.committer.handle_cut_number(notice.number)
        elif isinstance(notice, Rejected):
            self.fatal_error = ClusterError(notice.reason)
        elif isinstance(notice, Shutdown):
            self.fatal_error = ClusterError("the cluster has been shut down")

    def _install_view(self, view: View) -> None:
        """Learn the fate of the cut in progress, then replay every uncommitted entry."""
        is_growth = self.view is not None and set(self.view.members) < set(view.members)
        self.view = view
        if self.is_attached:
            # The nodes discard all uncommitted work themselves, so the old epoch needs no more commands.
            self.window.dispatcher.mute()
            self.committer.handle_cut_number(view.catalog.cut_number)
            if view.catalog.cut_number != self.tables.cut_number:
                raise RuntimeError(
                    f"cut_number={view.catalog.cut_number} differs from {self.tables.cut_number}"
                )
            self.window.requeue_entries(self.committer.abandon_uncommitted())
            for entry in self.window.queued:
                entry.is_replay = True
            self.statistics["recoveries"] += 1
            self._epochs_without_progress += self._has_work() and not is_growth
        elif view.members:
            self.tables = RenameTables(view.catalog, self.window.free_version)
            self.committer = Committer(self.tables, self.link, self._record_commit)
            self.window.versions = {version.serial: version for version in view.catalog.versions.values()}
        else:
            return
        self.window.dispatcher = Dispatcher(view, self._network, self.settings.fan_out)
        if view.members:
            self.limits = compute_limits(view, self.settings)
        self._timers["data_loss"] = 0
        self._reader.send_pulls(self.window.dispatcher)
        self.is_attached = True
        if (
            self._epochs_without_progress > MAX_EPOCHS_WITHOUT_PROGRESS
            and self._timers["recovery"] > self.settings.recovery_timeout
        ):
            self._abandon_work()

    def _has_work(self) -> bool:
        committer = self.committer
        return bool(
            not self.window.is_empty
            or self._reader.request
            or committer.retired_entries
            or not committer.is_idle
        )

    def advance(self, now: float) -> None:
        self._now = now
        if not self.is_attached:
            return
        window = self.window
        self._advance_pipeline()
        if (fault := window.get_final_fault()) is not None and not self.committer.has_uncommitted_launches:
            self._resolve_fault(window.running[0], fault)
        if window.dispatcher.can_dispatch:
            window.dispatcher.send_frees()
            limits = self.limits.window, self.limits.get_prediction_limit(self.tables.stored_bytes)
            window.dispatch_entries(lambda: not self.committer.has_uncommitted_launches, *limits, now)
            if window.running and not window.running[0].records:
                self.advance(now)

    def _advance_pipeline(self) -> None:
        window, committer = self.window, self.committer
        window.collect_reports(self._now)
        while True:
            self._retire_entries()
            if (error := committer.advance(window.dispatcher, self._now)) is not None:
                self._roll_back_to_commit(error)
            elif committer.is_idle and self._is_cut_due() and not self._is_cut_blocked():
                request = committer.durability_request if window.is_empty else None
                committer.begin_cut(window.dispatcher, request, self._now)
            elif not self._can_retire():
                return

    def _can_retire(self) -> bool:
        max_entries = MAX_UNCOMMITTED_ENTRIES if self.settings.commit_interval else 1
        complete = self.window.complete
        return (
            bool(complete) and complete[0].is_confirmed and len(self.committer.retired_entries) < max_entries
        )

    def _retire_entries(self) -> None:
        while self._can_retire():
            entry = self.window.pop_complete_entry()
            self.committer.retire_entry(entry, self._now)
            self.retired_load = max(self.retired_load, entry.end_load)
            self.statistics["launches_retired"] += entry.load.launches
            if entry.side_effects and self._commit_target is None:
                self._commit_target = entry

    def _is_cut_due(self) -> bool:
        window, committer = self.window, self.committer
        if committer.durability_request is not None and window.is_empty:
            return True
        if not committer.retired_entries:
            return False
        target = self._commit_target
        return (
            (target is not None and target.state == EntryState.COMPLETE and target not in window.complete)
            or committer.has_interval_passed(self.settings.commit_interval, window.is_empty, self._now)
            # While failures keep coming, each replay must start further on than the last.
            or self._epochs_without_progress > FORCED_CUT_EPOCHS
            or window.get_final_fault() is not None
            or (bool(window.queued) and window.queued[0].side_effects and not window.running)
            or self.tables.reclaimable_bytes > self.limits.window.nbytes
            or len(committer.retired_entries) >= MAX_UNCOMMITTED_ENTRIES
        )

    def _is_cut_blocked(self) -> bool:
        """Whether a cut would need second copies that too few members exist for."""
        needs_copies = self.tables.has_new_versions or self.committer.durability_request is not None
        dispatcher = self.window.dispatcher
        if needs_copies:
            return not dispatcher.can_replicate
        return not dispatcher.can_dispatch and bool(
            self.tables.durable_keys and self.committer.retired_entries
        )

    def _record_commit(self, entries: list[Entry]) -> None:
        # A forced cut may only have saved work that preceded the failures, so it does not restart the count.
        was_forced = self._epochs_without_progress > FORCED_CUT_EPOCHS
        self._epochs_without_progress = FORCED_CUT_EPOCHS if was_forced else 0
        for entry in entries:
            for output in sorted(entry.outputs, key=lambda output: output.key):
                self.released_outputs.append((entry.records[output.key[1]], output))
            self.statistics["launches_committed"] += entry.load.launches
            self.statistics["tasks_committed"] += entry.load.tasks
            self._record_event(entry, "committed")
            entry.uploads, entry.state = {}, EntryState.COMMITTED
            if entry is self._commit_target:
                self._commit_target = None

    def _record_squash(self, entry: Entry) -> None:
        self.statistics["launches_squashed" if entry.origin else "predictions_squashed"] += (
            entry.load.launches
        )
        self._record_event(entry, "failed" if self.failure and self.failure.entry is entry else "squashed")

    def _record_event(self, entry: Entry, outcome: str) -> None:
        if entry.dispatch_time:
            times = (entry.dispatch_time, entry.complete_time, self._now)
            self.timeline.append(
                TimelineEvent(entry.origin, entry.load.launches, entry.load.tasks, *times, outcome)
            )

    def _resolve_fault(self, entry: Entry, fault: TaskFault) -> None:
        """Everything older than entry has committed, and fault is its least."""
        if fault.kind == FaultKind.EXTERNAL_EFFECT:
            entry.side_effects = True
            self._effectful_kernels.update(_get_user_kernels(entry))
            self.statistics["effect_reissues"] += 1
            self.window.requeue_entries()
        elif fault.kind == FaultKind.PREMATURE_READ:
            self._file_read_counts.update(_get_user_kernels(entry))
            self.statistics["read_reissues"] += 1
            self.window.requeue_entries()
        elif (
            fault.kind != FaultKind.DATA_LOST or self._timers["data_loss"] >= self.settings.data_loss_timeout
        ):
            self._fail(Failure(entry, fault, dict(self.tables.retired)), [])

    def _roll_back_to_commit(self, error: ClusterError) -> None:
        entries = self.committer.abandon_uncommitted()
        window = self.window
        pending = (*entries, *window.complete, *window.running, *window.queued)
        oldest = next((entry for entry in pending if entry.origin), None)
        previous = self.failure.entry if self.failure else None
        self._fail(Failure(oldest or previous, error, dict(self.tables.committed)), entries)

    def cancel_launches(self) -> None:
        """Squash from the oldest launch that is not yet complete, if there is one."""
        self.advance(self._now)
        window = self.window
        oldest = next(
            (entry for entry in (*window.complete, *window.running, *window.queued) if entry.origin), None
        )
        if oldest is not None and self.failure is None:
            error, table = LaunchCancelledError("cancelled"), dict(self.tables.retired)
            self._fail(Failure(oldest, error, table, self.committer.get_last_uncommitted_entry()), [])

    def _fail(self, failure: Failure, retired_entries: list[Entry]) -> None:
        self._commit_target = self.committer.durability_request = None
        self._epochs_without_progress = 0
        self.failure = failure
        self.window.discard_entries(retired_entries)

    def handle_tick(self, now: float) -> None:
        elapsed, self._last_tick = min(now - self._last_tick, MAX_TICK_SECONDS), now
        self.link.handle_tick(now)
        has_contact = self.link.last_contact_time != self._last_contact
        self._last_contact = self.link.last_contact_time
        self.seconds_without_quorum = 0.0 if has_contact else self.seconds_without_quorum + elapsed
        if self.is_attached:
            self._check_timeouts(elapsed)

    def _update_timer(self, name: str, is_running: bool, elapsed: float) -> float:
        self._timers[name] = self._timers[name] + elapsed if is_running else 0
        return self._timers[name]

    def _check_timeouts(self, elapsed: float) -> None:
        window, reader, settings = self.window, self._reader, self.settings
        view = window.dispatcher.view
        if (
            self._update_timer("predictions", window.is_empty and window.prediction_count > 0, elapsed)
            > PREDICTION_LIFETIME
        ):
            window.discard_predictions()
        reader.check_versions(view.epoch)
        is_data_lost = reader.lost_key is not None or (
            window.fault is not None and window.fault.kind == FaultKind.DATA_LOST
        )
        if (
            self._update_timer("data_loss", is_data_lost, elapsed) >= settings.data_loss_timeout
            and reader.lost_key
        ):
            message = f"no member holds block {reader.lost_key[1]} of the array; retry when a holder returns"
            reader.cancel_request(view.epoch, DataLostError(message))
        has_work = self._has_work()
        if not has_work:
            self._epochs_without_progress = 0
        self._update_timer("recovery", self._epochs_without_progress > 0, elapsed)
        is_stalled = (has_work and not window.dispatcher.can_dispatch) or self._is_cut_blocked()
        if (
            self._update_timer("stall", is_stalled, elapsed) > settings.recovery_timeout
            and self.committer.is_idle
        ):
            self._abandon_work()

    def _abandon_work(self) -> None:
        """Fail the read in progress and roll back the uncommitted launches. No cut may be in progress."""
        window, reader, settings = self.window, self._reader, self.settings
        view = window.dispatcher.view
        self._timers["stall"] = self._epochs_without_progress = 0
        reason = (
            f"for recovery_timeout={settings.recovery_timeout} s the cluster could not commit: "
            f"epoch {view.epoch} has {len(view.members)} members and replicas={view.replica_count} "
            f"({view.reason})"
        )
        reader.cancel_request(view.epoch, NodeLostError(reason))
        if not window.is_empty or self._is_cut_blocked():
            self._roll_back_to_commit(NodeLostError(reason))


def _get_user_kernels(entry: Entry) -> list[bytes]:
    return [
        record.stage.kernel.get_digest()
        for record in entry.records
        if record.stage.kernel and record.stage.per_tile
    ]
