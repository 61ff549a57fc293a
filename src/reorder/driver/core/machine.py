"""The driver's state machine: routes events to its parts, and decides what each fault or epoch leads to.

Only the driver's I/O thread calls it. The user's thread reaches it through driver.channel.
"""

from collections import Counter, deque
from collections.abc import Callable, Container
from itertools import chain

from reorder.driver.core.cached_versions import CachedVersions
from reorder.driver.core.commit import Committer
from reorder.driver.core.committed_reads import FIRST_REQUEST_ID, CommittedReads
from reorder.driver.core.cut_policy import MIN_LARGE_CUT_BYTES, CutPolicy, CutUrgency
from reorder.driver.core.deadlock import DeadlockMonitor
from reorder.driver.core.dispatch import Dispatcher
from reorder.driver.core.effect_barrier import EffectBarrier
from reorder.driver.core.fusing_window import FusingWindow
from reorder.driver.core.fusion_policy import FusionPolicy
from reorder.driver.core.kernels import KernelHistory
from reorder.driver.core.leased_results import LeasedResultReader
from reorder.driver.core.limits import Limits, compute_limits
from reorder.driver.core.observation import ObservationTracker
from reorder.driver.core.reads import BlockReader
from reorder.driver.core.recovery_policy import RecoveryPolicy, is_drain_step
from reorder.driver.core.refill import Refiller
from reorder.driver.core.replacement import InputReplacement
from reorder.driver.core.replay import ReplayController
from reorder.driver.core.request_queue import RequestQueue
from reorder.driver.core.requests import LEVELS_WITH_DROPS, SyncRequest
from reorder.driver.core.tables import RenameTables
from reorder.driver.core.versions import VersionTable
from reorder.driver.entry import Entry, EntryState, Failure, Load, Prediction, TimelineEvent
from reorder.driver.settings import Settings
from reorder.errors import (
    SHUTDOWN_MESSAGE,
    ClusterError,
    ClusterMemoryError,
    DataLostError,
    LaunchCancelledError,
    NodeLostError,
)
from reorder.protocol.bulk import DriverBulkNetwork
from reorder.protocol.cluster import CutCommitted, Notice, Rejected, Shutdown, View
from reorder.protocol.identifiers import LaunchPosition
from reorder.protocol.link import CoordinatorLink, DriverIdentity, LinkMessage
from reorder.protocol.messages import (
    LOST_KEY_PATTERN,
    FaultKind,
    InlinePart,
    Lease,
    Message,
    Missing,
    Report,
    TaskFault,
    describe_lost_key,
)
from reorder.protocol.network import Network

MAX_DELAYED_FREE_BYTES = 1 << 20
"""In a predicted loop, less is freed with the next dispatch, which saves each launch a packet."""
OVERLOAD_CHECKS_PER_NODE = 32
"""While arrays of few blocks fill the storage of one node."""


class DriverCore:
    """After any batch of calls, call advance. The attributes below exist once is_attached is true."""

    limits: Limits
    tables: RenameTables
    committer: Committer
    replacement: InputReplacement
    _requests: RequestQueue
    _replay: ReplayController

    def __init__(
        self,
        identity: DriverIdentity,
        coordinators: list[str],
        network: Network,
        bulk: DriverBulkNetwork,
        settings: Settings,
    ) -> None:
        self.settings = settings
        self.coordinators = coordinators
        self.commands: deque[Callable[[], None]] = deque()
        self.link = CoordinatorLink(coordinators, identity, network)
        self.effect_barrier = EffectBarrier(self.link)
        self.statistics: Counter[str] = Counter()
        self.timeline: deque[TimelineEvent] = deque(maxlen=10_000)
        self.on_event: Callable[[Entry | Failure | View], None] = lambda event: None
        """Called with each entry that retires or is squashed, and before a failure or view takes effect."""
        self.versions = VersionTable()
        fusion = FusionPolicy(is_enabled=settings.commit_interval > 0)
        self.cached_versions = CachedVersions(self.versions, self.statistics)
        self.window = FusingWindow(self.versions, self.statistics, self._record_squash, fusion)
        self.observations = ObservationTracker(trusts_replay=settings.commit_interval > 0)
        self.recovery = RecoveryPolicy(settings)
        self._deadlocks = DeadlockMonitor()
        self.kernels = KernelHistory()
        self.refiller = Refiller(self.cached_versions, self.statistics)
        self.view: View | None = None
        self.is_attached = False
        self.retired_load = Load()
        """end_load of the youngest retired entry."""
        self.failure: Failure | None = None
        """While set, submitted entries and the requests that it affects are dropped."""
        self.fatal_error: ClusterError | None = None
        self._network = network
        self._bulk = bulk
        self._reader = BlockReader(network, bulk, self._report_unreachable)
        self.committed_reads = CommittedReads(
            BlockReader(network, bulk, self._report_unreachable, FIRST_REQUEST_ID)
        )
        self._result_reader = LeasedResultReader(bulk, self._report_unreachable)
        self._cut_policy = CutPolicy(settings.commit_interval)
        self._last_position = self._last_launch_position = LaunchPosition(0)
        self._capacity_loss_position = LaunchPosition(0)
        """The entries up to this one were planned for more storage than the members have."""
        self._checked_movable_bytes = 0
        """When the overloaded shards were last determined."""
        self._now = 0.0

    # Events from the user's thread

    def run_commands(self) -> None:
        while self.commands:
            self.commands.popleft()()

    def submit_entry(self, entry: Entry) -> None:
        if entry.position:
            return
        # One position per launch, so that the parts of a split batch have positions of their own.
        entry.position = self._last_position = LaunchPosition(
            self._last_position + max(1, entry.load.launches)
        )
        if self.failure is not None:
            if self.failure.entry is None and entry.origin is not None:
                self.failure.entry = entry
            self._record_squash(entry)
            return
        if entry.origin is not None:
            self._last_launch_position = entry.position
        if self.kernels.has_effectful_kernel(entry) and not entry.runs_to_end:
            entry.side_effects = True
        self.replacement.submit_entry(entry)
        self.window.add_entry(entry)

    def add_prediction(self, prediction: Prediction) -> bool:
        """Return False if later predictions of the same fork will be refused."""
        return self.failure is None and self.window.add_prediction(prediction)

    def discard_predictions(self) -> None:
        self.window.discard_predictions()

    def cancel_entry(self, entry: Entry) -> None:
        """Squash the youngest entry, whose call was interrupted before it returned."""
        self.window.cancel_entry(entry)
        if self.failure is None or self.failure.entry is not entry:
            return
        if isinstance(self.failure.cause, TaskFault):
            self.failure = None
        else:
            # A rollback to the last cut also undoes older drops, which the front end has to learn.
            self.failure.entry = None

    def cancel_launches(self, cause: ClusterError | None, launch_indices: Container[int]) -> None:
        """Squash from the oldest of launch_indices that has not yet completed once, if there is one."""
        self._advance_pipeline()
        entries = (item for item in self.window.get_entries() if item.retired_digest is None)
        oldest = next(
            (item for item in entries if item.origin and item.origin.launch_index in launch_indices), None
        )
        if oldest is not None and self.failure is None:
            self.window.undo_chain_of(oldest)
            oldest.abort_cause = cause or LaunchCancelledError("cancelled")

    def withdraw_cancellation(self) -> None:
        """Undo cancel_launches, unless it has already led to a failure."""
        for entry in self.window.get_entries():
            if isinstance(entry.abort_cause, LaunchCancelledError):
                entry.abort_cause = None

    def add_request(self, request: SyncRequest) -> None:
        includes_drops = request.level in LEVELS_WITH_DROPS
        request.position = self._last_position if includes_drops else self._last_launch_position
        if self.failure is None or not request.is_affected_by(self.failure):
            self.window.undo_open_chain()
            self._requests.add_request(request)

    def cancel_request(self, request: SyncRequest) -> None:
        """Nothing waits for request any more."""
        self._requests.remove_request(request)

    def acknowledge_failure(self, failure: Failure) -> None:
        if self.failure is failure:
            self.failure = None

    # Events from the network

    def handle_message(self, peer: str, message: Message | LinkMessage, now: float) -> None:
        if not isinstance(message, Message):
            if (notice := self.link.handle_message(peer, message, now)) is not None:
                self._handle_notice(notice)
        elif self.is_attached and message.epoch == self.window.dispatcher.view.epoch:
            if isinstance(message, Report):
                self.window.dispatcher.tree.handle_report(peer, message)
                self._result_reader.start_reads(self.window.dispatcher)
            elif isinstance(message, InlinePart | Lease | Missing):
                self._requests.reader.handle_answer(message)
                self.committed_reads.reader.handle_answer(message)

    def handle_link_failure(self, peer: str, now: float) -> None:
        if self.link.is_coordinator(peer):
            self.link.handle_link_failure(peer, now)
        elif self.view is not None and any(member.address == peer for member in self.view.members):
            self.window.dispatcher.network.failed_peers.add(peer)
            self.link.report_suspect(self.view.epoch, peer)

    def _report_unreachable(self, peer: str) -> None:
        self.handle_link_failure(peer, self._now)

    def _handle_notice(self, notice: Notice) -> None:
        if isinstance(notice, View):
            self._install_view(notice)
        elif isinstance(notice, CutCommitted):
            if self.view is not None and notice.epoch == self.view.epoch:
                self.committer.handle_cut_number(notice.number)
                self._record_commits()
        elif isinstance(notice, Rejected):
            self.fatal_error = ClusterError(notice.reason)
        elif isinstance(notice, Shutdown):
            self.fatal_error = ClusterError(SHUTDOWN_MESSAGE)

    def _install_view(self, view: View) -> None:
        is_growth = self.view is not None and set(self.view.members) < set(view.members)
        # A driver that attaches again has missed the epoch that detached it. Its pause is no failed link.
        is_consecutive = self.view is not None and view.epoch == self.view.epoch + 1
        has_same_members = self.view is not None and set(self.view.members) == set(view.members)
        is_planned = is_growth or (self.view is not None and is_drain_step(self.view, view))
        is_planned |= has_same_members and self.refiller.needs_epoch
        is_failure = not is_planned and (is_consecutive or not has_same_members)
        self.view = view
        self.on_event(view)
        if self.is_attached:
            has_progress = self.window.has_new_results
            if has_progress:
                self.recovery.handle_progress()
            self._end_epoch(view)
            self.recovery.handle_epoch(
                self._has_work() and is_failure and not has_progress, has_same_members and is_consecutive
            )
        elif view.members:
            self.tables = RenameTables(view.catalog, self.versions, self.cached_versions)
            self.committer = Committer(self.tables, self.link, self._cut_policy, self.statistics)
            self.replacement = InputReplacement(self.window, self.tables, self.committer)
            self._requests = RequestQueue(
                self.window, self.committer, self.tables, self.observations, self._reader
            )
            self._replay = ReplayController(
                self.window,
                self.committer,
                self.tables,
                self.versions,
                self.observations,
                self.statistics,
                self.cached_versions.get_versions,
            )
        else:
            return
        self.versions.begin_epoch(view.epoch)
        self.window.dispatcher = Dispatcher(view, self._network, self._bulk, self.settings.fan_out)
        self._cut_policy.handle_view(view)
        self.tables.reduced_versions.handle_view(view)
        if view.members:
            limits = compute_limits(view, self.settings)
            if self.is_attached and limits.capacity_bytes < self.limits.capacity_bytes:
                self._capacity_loss_position = self._last_position
            self.limits, self._checked_movable_bytes = limits, 0
        if self.is_attached:
            self._replay.begin_epoch(self.recovery.forces_cuts)
            self.refiller.begin_epoch(self.window.dispatcher)
        self.observations.begin_epoch(self.window.dispatcher.can_replicate)
        self.is_attached = True
        if self.recovery.has_too_many_restarts:
            self._abandon_work()

    def _end_epoch(self, view: View) -> None:
        """Learn from view whether the cut in progress committed, and queue the unretired entries again."""
        # The nodes cancel all tasks themselves, so the old epoch needs no more commands.
        self.window.dispatcher.mute()
        self._requests.reader.forget_pulls()
        self.committed_reads.reader.forget_pulls()
        self._result_reader.end_epoch()
        self.effect_barrier.handle_epoch()
        self.committer.handle_cut_number(view.catalog.cut_number)
        self._record_commits()
        if view.catalog.cut_number != self.tables.cut_number:
            raise RuntimeError(f"cut_number={view.catalog.cut_number} differs from {self.tables.cut_number}")
        members, old_members = set(view.members), self.window.dispatcher.view.members
        self.window.count_departed_tiles([i for i, member in enumerate(old_members) if member not in members])
        self.committer.handle_epoch(self.window.dispatcher)
        self._replay.end_epoch(view, self._now)
        # On other processors, built-in code would give the missing blocks other bits.
        self.cached_versions.end_epoch(view.dispatch_level == self.window.dispatcher.view.dispatch_level)
        self.statistics["recoveries"] += 1

    def handle_tick(self, now: float) -> None:
        self.link.handle_tick(now)
        window, recovery = self.window, self.recovery
        if not self.is_attached:
            recovery.handle_tick(now, self.link.last_contact_time)
            return
        oldest = self.committer.get_oldest_entry() or window.get_oldest_entry()
        self.link.has_uncommitted_work = oldest is not None and not self.effect_barrier.is_paused(oldest)
        self.link.pins_level = self._has_recomputed_value()
        self.link.set_metrics(window.measure_progress(now))
        reader = self._requests.reader
        is_input_lost = window.fault is not None and window.fault.kind == FaultKind.DATA_LOST
        recovery.handle_tick(
            now,
            self.link.last_contact_time,
            has_work=self._has_work(),
            is_idle=window.is_empty
            and not (self._requests.requests or self._replay.is_restoring)
            and self.committer.is_idle
            and self._get_cut_urgency() == CutUrgency.NONE,
            is_stalled=(self._has_work() and not window.dispatcher.can_dispatch) or self._is_commit_stalled(),
            is_data_lost=is_input_lost or reader.lost_block is not None,
            has_only_predictions=window.is_empty and window.prediction_count > 0,
        )
        self.refiller.handle_tick(now, self._has_work())
        window.expire_chain(now)
        self._replay.copy_finished_passes(self.limits, now)
        if recovery.have_predictions_expired:
            window.discard_predictions()
        if reader.lost_block is not None and recovery.has_data_loss_timed_out and not self._advance_refill():
            self._requests.fail_reads(DataLostError(describe_lost_key(reader.lost_block)))
            self.refiller.handle_reported_error()
            self.tables.snapshot.record_loss(self.tables.committed)
        if recovery.has_stall_timed_out and self.committer.is_idle:
            self._abandon_work()
        is_waiting = self._awaits_outside_event()
        if state := self._deadlocks.check_state(window, self.committer, self._requests, is_waiting, now):
            if self._replay.is_restoring:
                self._replay.replay_in_full()
            self._roll_back_to_commit(ClusterError(state))

    def _awaits_outside_event(self) -> bool:
        """Whether the program, the coordinators, a lease or another timeout will end the present wait."""
        oldest = self.window.get_oldest_entry()
        return (
            self.failure is not None
            or self.window.fault is not None
            or self.recovery.is_stalled
            or self._replay.needs_epoch
            or self.refiller.needs_epoch
            or (oldest is not None and oldest.runs_alone and self.effect_barrier.is_delayed(oldest))
        )

    # The pipeline

    def advance(self, now: float) -> None:
        self._now = now
        if self.is_attached:
            self.run_commands()
            self._advance_pipeline()
            self.committed_reads.serve_requests(self.window.dispatcher)

    def _advance_pipeline(self) -> None:
        window, now = self.window, self._now
        if self._advance_refill():
            return
        replay = self._replay
        replay.advance(self.limits.window, now)
        if replay.needs_epoch:
            self.link.report_suspect(window.dispatcher.view.epoch, None)
        self.cached_versions.advance_repair(window, self.limits, self.tables.stored_bytes)
        window.collect_reports(now)
        self.effect_barrier.advance(window.dispatcher)
        if not replay.is_restoring:
            self._retire_and_commit()
            self._resolve_oldest_entry()
            self.effect_barrier.advance(window.dispatcher)
            self._update_overloaded_shards()
            self._requests.serve_requests()
            if self._requests.will_await_commit and window.fault is None and not window.is_empty:
                self.committer.copy_retired_versions(window, self.limits)
        elif self._requests.will_await_commit or self._get_cut_urgency() >= CutUrgency.FORCED:
            replay.start_copies()
        if window.dispatcher.can_dispatch and replay.admits_dispatch:
            if self.versions.freed_bytes > MAX_DELAYED_FREE_BYTES or not window.awaits_predictions:
                window.dispatcher.send_frees(self.versions.take_freed())
            prediction_limit = self.limits.get_prediction_limit(
                self.tables.stored_bytes + self.cached_versions.count_bytes()
            )
            window.dispatch_entries(
                self._admit_effects,
                self._reserve_storage,
                self.limits.window,
                prediction_limit,
                replay.load,
                self.get_spare_bytes,
                now,
            )
            if window.running and not window.running[0].records:
                self._advance_pipeline()

    def get_spare_bytes(self) -> int:
        """Return the bytes up to which large launches may overlap. Any thread may call this."""
        if self._replay.is_restoring:
            return 0
        tables, cached_bytes = self.tables, self.cached_versions.count_bytes()
        uncopied_bytes = 0 if self.committer.has_early_copies else tables.new_bytes
        return self.limits.get_spare_bytes(tables.stored_bytes, uncopied_bytes, cached_bytes)

    def _advance_refill(self) -> bool:
        """Return whether the pipeline has to wait for a refill, or for the epoch that begins with one."""
        dispatcher = self.window.dispatcher
        if (lost_block := self._reader.lost_block) is not None:
            self.refiller.handle_loss(*lost_block)
        for fault in (dispatcher.tree.launches.fault, dispatcher.tree.replicas.fault):
            is_loss = fault is not None and fault.kind == FaultKind.DATA_LOST
            if fault and is_loss and (match := LOST_KEY_PATTERN.search(fault.detail.decode())):
                self.refiller.handle_loss(int(match[2]), int(match[1]))
        if self.refiller.needs_epoch:
            self.link.report_suspect(dispatcher.view.epoch, None)
        return self.refiller.advance(dispatcher)

    def _update_overloaded_shards(self) -> None:
        usage, limits, view = self.tables.usage, self.limits, self.window.dispatcher.view
        changed_bytes = abs(usage.movable_bytes - self._checked_movable_bytes)
        if OVERLOAD_CHECKS_PER_NODE * len(view.members) * changed_bytes > limits.capacity_bytes:
            self._checked_movable_bytes = usage.movable_bytes
            shape = limits.cluster_shape._replace(overloaded_shards=usage.find_overloaded_shards(view))
            self.limits = limits._replace(cluster_shape=shape)

    def _reserve_storage(self, entry: Entry) -> bool:
        return self.replacement.admit_dispatch(entry) and self.cached_versions.prepare_dispatch(
            entry, self.window, self.limits, self.tables.stored_bytes, self._replay.is_restoring
        )

    def _retire_and_commit(self) -> None:
        committer, dispatcher = self.committer, self.window.dispatcher
        while True:
            self.replacement.undo_unreplaced_input(self.limits, self._requests.requests, self._now)
            while self._can_retire():
                if not self.tables.can_bind_versions(oldest := self.window.complete[0]):
                    oldest.abort_cause = ClusterError("the launch refers to a version that has been freed")
                    break
                for entry in self.window.pop_complete_entries():
                    self._retire_entry(entry)
            if (error := committer.advance(dispatcher, self._now)) is not None:
                if isinstance(error, ClusterMemoryError) and self.cached_versions.count_bytes():
                    committer.abandon_failed_cut(dispatcher)
                    self.cached_versions.handle_full_storage(self.window)
                    continue
                self._roll_back_to_commit(error)
                continue
            self._record_commits()
            if not committer.is_idle:
                committer.abandon_background_cut(dispatcher, self._get_cut_urgency() == CutUrgency.REQUIRED)
            if committer.is_idle and (urgency := self._get_cut_urgency()):
                request = self._requests.get_durability_request()
                if not committer.is_blocked(dispatcher, request is not None):
                    self.replacement.undo_dispatch()
                    committer.begin_cut(dispatcher, urgency, request, self._now)
                    continue
            if not self._can_retire():
                return

    def _can_retire(self) -> bool:
        complete = self.window.complete
        return (
            bool(complete)
            and complete[0].is_confirmed
            and complete[0].abort_cause is None
            and not self.window.is_chain_pending
            and not (self.effect_barrier.is_pending and complete[0].runs_alone)
            and self.observations.is_verified(complete[0])
            and self.replacement.admit_retirement(complete[0], self.limits)
            and (
                complete[0].position <= self.replacement.drop_position
                or not self._cut_policy.is_full(self.committer.backlog)
            )
        )

    def _retire_entry(self, entry: Entry) -> None:
        self.on_event(entry)
        entry.state = EntryState.RETIRED
        self.cached_versions.end_entry(entry, is_retired=True)
        self.refiller.retire_entry(entry)
        self.committer.retire_entry(entry, self._now)
        self.replacement.retire_entry(entry)
        self.observations.retire_entry(entry)
        self.retired_load = max(self.retired_load, entry.end_load)
        self.statistics["launches_retired"] += entry.load.launches

    def _record_commits(self) -> None:
        if not (entries := self.committer.take_committed_entries()):
            return
        self.recovery.handle_progress()
        self.observations.handle_commit(entries[-1].position)
        self.effect_barrier.handle_commit(entries[-1].position)
        for entry in entries:
            self.statistics["launches_committed"] += entry.load.launches
            self.statistics["tasks_committed"] += entry.load.tasks
            self._record_event(entry, "committed")
            entry.uploads, entry.split, entry.state = {}, None, EntryState.COMMITTED
            entry.task_digests = bytearray()

    @property
    def has_uncommitted_launches(self) -> bool:
        return self.committer.has_uncommitted_launches or any(
            item.origin for item in self.window.get_entries()
        )

    def _has_work(self) -> bool:
        return bool(not self.window.is_empty or self._requests.requests or self.committer.get_oldest_entry())

    def _has_recomputed_value(self) -> bool:
        written = (value for entry in self.window.get_entries() for value in entry.writes.values() if value)
        return any(value.is_recomputed for value in chain(self.tables.retired.values(), written))

    # What waits for a commit

    def _is_commit_awaited(self) -> bool:
        """Whether a request, an error or a launch with effects can proceed only after a cut."""
        if self._requests.awaits_commit:
            return True
        window = self.window
        oldest = window.get_oldest_entry()
        if oldest is None:
            return False
        if self._has_failed(oldest):
            return not self._can_report_failure(oldest)
        return oldest.state == EntryState.QUEUED and (
            oldest.awaits_cut or (oldest.runs_alone and not self._can_run_effects(oldest))
        )

    def _get_cut_urgency(self) -> CutUrgency:
        if self._is_commit_awaited() and (
            self.committer.get_oldest_entry() or self._requests.get_durability_request()
        ):
            return CutUrgency.REQUIRED
        tables = self.tables
        is_under_pressure = (
            self.recovery.forces_cuts
            or self.link.is_commit_requested
            or self.observations.has_withheld_outputs
            or self.limits.is_dead_data_excessive(
                tables.reclaimable_bytes, tables.new_bytes, tables.stored_bytes
            )
            or (tables.reclaimable_bytes >= MIN_LARGE_CUT_BYTES and not tables.new_bytes)
            # The live arrays may fit on disk after these drops, and not after the next launch.
            or (tables.snapshot.is_behind and not self.committer.backlog.has_launches)
        )
        is_idle = self.window.is_empty or self._requests.has_unawaited_block
        return self._cut_policy.get_urgency(
            self.committer.backlog, tables.new_bytes, is_idle, is_under_pressure, self._now
        )

    def _is_commit_stalled(self) -> bool:
        return self._get_cut_urgency() == CutUrgency.REQUIRED and self.committer.is_blocked(
            self.window.dispatcher, self._requests.get_durability_request() is not None
        )

    def _can_run_effects(self, entry: Entry) -> bool:
        """Whether the older entries, which have all retired, allow entry to act outside the cluster."""
        if entry.side_effects:
            return not self.committer.has_uncommitted_launches
        return self.observations.can_observe(entry.position)

    def _admit_effects(self, entry: Entry) -> bool:
        if self._replay.is_restoring:
            return False
        if not (
            self._can_run_effects(entry) and self.effect_barrier.admit_entry(entry, self.window.dispatcher)
        ):
            return False
        self._observe_state_before(entry)
        return True

    def _observe_state_before(self, entry: Entry) -> None:
        self.observations.record_observation(LaunchPosition(entry.position - max(1, entry.load.launches)))

    # Failures

    def _has_failed(self, oldest: Entry) -> bool:
        """Whether the oldest entry of the window will never retire as it is."""
        if oldest.abort_cause is not None:
            return True
        if oldest.state == EntryState.COMPLETE:
            return not self.observations.is_verified(oldest)
        return self.window.get_final_fault() is not None

    def _can_report_failure(self, entry: Entry) -> bool:
        """A failed replay leaves the program at a committed state. Any other error is an observation."""
        if entry.retired_digest is not None or isinstance(entry.abort_cause, NodeLostError):
            return not self.committer.has_uncommitted_launches
        return self.observations.can_observe(entry.position)

    def _resolve_oldest_entry(self) -> None:
        entry = self.window.get_oldest_entry()
        if entry is None or not self._has_failed(entry) or not self._can_report_failure(entry):
            return
        if entry.abort_cause is not None:
            self._report_failure(entry, entry.abort_cause)
        elif (fault := self.window.get_final_fault()) is not None:
            self._resolve_fault(entry, fault)
        else:
            self.statistics["digest_mismatches"] += 1
            message = (
                "a launch whose results you have seen gave other values when it was run again after a node "
                "loss, so its function is not reproducible. Call client.sync() after such a launch"
            )
            self._report_failure(entry, NodeLostError(message))

    def _resolve_fault(self, entry: Entry, fault: TaskFault) -> None:
        """Everything older than entry has retired, and fault is its least."""
        if fault.kind == FaultKind.EXTERNAL_EFFECT and not entry.runs_to_end:
            entry.side_effects = True
            self.kernels.record_effect(entry)
            self.statistics["effect_reissues"] += 1
            self.window.requeue_entries()
        elif fault.kind == FaultKind.PREMATURE_READ:
            self.kernels.record_file_read(entry)
            self.statistics["read_reissues"] += 1
            self.window.requeue_entries()
        elif fault.kind == FaultKind.STALE_RESULT:
            entry.can_reuse = False
            self.statistics["stale_reissues"] += 1
            self.window.requeue_entries()
        elif fault.kind == FaultKind.STORAGE_FULL and self.cached_versions.count_bytes():
            self.cached_versions.handle_full_storage(self.window)
        elif fault.kind == FaultKind.STORAGE_FULL and entry.replaces_input:
            self.replacement.reject_guess(entry)
        elif fault.kind == FaultKind.STORAGE_FULL and entry.position <= self._capacity_loss_position:
            entry.abort_cause = NodeLostError(
                "the launch was planned for the storage of a node that has left the cluster "
                f"({fault.detail.decode()}). Repeat the line, which plans it for the remaining nodes"
            )
        elif fault.kind != FaultKind.DATA_LOST or self.recovery.has_data_loss_timed_out:
            if fault.kind == FaultKind.DATA_LOST:
                self.tables.snapshot.record_loss(self.tables.committed)
            origin = entry.records[fault.key[1]].origin
            # The launches of a batch that precede the failed one must stay. Part of an observed batch has no
            # digest to compare with, so its error names its first launch.
            if entry.split is None or origin == entry.origin or self.observations.is_observed(entry):
                self._report_failure(entry, fault)
            else:
                self.window.split_oldest_entry(*entry.split(origin.launch_index))

    def _report_failure(self, entry: Entry, cause: TaskFault | Exception) -> None:
        self._observe_state_before(entry)
        self._fail(Failure(entry, cause, dict(self.tables.retired)), [])

    def _roll_back_to_commit(self, error: ClusterError) -> None:
        entries = self._replay.discard_uncommitted()
        oldest = next((entry for entry in (*entries, *self.window.get_entries()) if entry.origin), None)
        previous = self.failure.entry if self.failure else None
        self._fail(Failure(oldest or previous, error, dict(self.tables.retired)), entries)

    def _fail(self, failure: Failure, retired_entries: list[Entry]) -> None:
        self._requests.discard_requests(failure)
        self.recovery.handle_rollback()
        self.on_event(failure)
        self.failure = failure
        if failure.entry is not None:
            failure.has_printed = failure.entry.position <= self.observations.printed_position
        self.window.discard_entries(retired_entries)
        self.refiller.handle_reported_error()

    def abandon_stalled_work(self, reason: str) -> None:
        if self.recovery.is_stalled and self.committer.is_idle and self.failure is None:
            self._abandon_work(reason)

    def _abandon_work(self, reason: str = "") -> None:
        """Fail the read in progress and roll back the uncommitted launches. No cut may be in progress."""
        view = self.window.dispatcher.view
        reason = reason or (
            f"for recovery_timeout={self.settings.recovery_timeout} s the cluster could not commit: "
            f"epoch {view.epoch} has {len(view.members)} members and replicas={view.replica_count} "
            f"({view.reason})"
        )
        self.recovery.handle_rollback()
        if self._replay.is_restoring:
            self._replay.replay_in_full()
        if not self.window.is_empty or self._is_commit_stalled():
            self._roll_back_to_commit(NodeLostError(reason))
        else:
            self._requests.fail_reads(NodeLostError(reason))

    # History

    def _record_squash(self, entry: Entry) -> None:
        self.on_event(entry)
        self.effect_barrier.handle_squash(entry)
        self.cached_versions.end_entry(entry)
        self.statistics["launches_squashed" if entry.origin else "predictions_squashed"] += (
            entry.load.launches
        )
        self._record_event(entry, "failed" if self.failure and self.failure.entry is entry else "squashed")

    def _record_event(self, entry: Entry, outcome: str) -> None:
        if entry.dispatch_time:
            times = (entry.dispatch_time, entry.complete_time, self._now)
            self.timeline.append(
                TimelineEvent(
                    entry.origin, entry.load.launches, entry.load.tasks, *times, outcome, entry.summary
                )
            )
