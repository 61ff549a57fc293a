"""The reorder buffer proper: unretired entries in program order, followed by predictions."""

from collections import Counter, deque
from collections.abc import Callable, Iterable
from itertools import chain

import numpy as np

from reorder.driver.core.dispatch import ENCODING_ERRORS, Dispatcher
from reorder.driver.core.limits import can_overlap
from reorder.driver.core.versions import VersionTable
from reorder.driver.entry import Entry, EntryState, Load, Prediction, StageRecord
from reorder.driver.launch import Origin
from reorder.errors import ClusterError
from reorder.primitives.expressions import Stored, iterate_leaves
from reorder.primitives.pins import PIN_CHANNEL, pin_registry
from reorder.primitives.stage import encode_with_digests
from reorder.protocol.identifiers import LaunchPosition, SequenceNumber, VersionSerial
from reorder.protocol.messages import FIRST_TASK_KEY, LaunchSummary, TaskFault
from reorder.protocol.version import Version

_PREDICTED_ORIGIN = Origin(0, "prediction", "", 0)


class Window:
    """In program order: complete, running, queued, then running_predictions and queued_predictions.

    A prediction runs only while no real entry is queued, so sequence numbers follow that order.
    """

    dispatcher: Dispatcher

    def __init__(
        self, versions: VersionTable, statistics: Counter[str], on_squash: Callable[[Entry], None]
    ) -> None:
        self._versions = versions
        self._statistics = statistics
        self._on_squash = on_squash
        self.complete: deque[Entry] = deque()
        self.running: deque[Entry] = deque()
        self.queued: deque[Entry] = deque()
        self.running_predictions: deque[Entry] = deque()
        self.queued_predictions: deque[Entry] = deque()
        self.fault: TaskFault | None = None
        """The least fault so far. Its entry is the youngest running one, and nothing more is dispatched."""
        self._dispatched_load = Load()
        """What the nodes hold. A replay can queue more than fits in the window."""
        self._by_sequence: dict[SequenceNumber, Entry] = {}
        self._last_ordinal = 0
        self._has_unsquashed_dispatches = False
        """reset_entries has undone dispatches, whose sequence numbers are no longer known."""

    @property
    def is_empty(self) -> bool:
        return not (self.complete or self.running or self.queued)

    @property
    def dispatched_bytes(self) -> int:
        return self._dispatched_load.nbytes

    @property
    def prediction_count(self) -> int:
        return len(self.running_predictions) + len(self.queued_predictions)

    @property
    def awaits_predictions(self) -> bool:
        """Whether predictions are running, and nothing is left to dispatch."""
        return bool(self.running_predictions) and not (self.queued or self.queued_predictions)

    @property
    def has_new_results(self) -> bool:
        """Whether a replay has reused finished tasks and finished more than any earlier dispatch."""
        return any(
            entry.summary.reused_tile_count and entry.summary.tile_count > entry.lost_tile_count
            for entry in self.running
        )

    def get_entries(self) -> list[Entry]:
        """Return the real entries, oldest first."""
        return [*self.complete, *self.running, *self.queued]

    def get_oldest_entry(self) -> Entry | None:
        entries = self.complete or self.running or self.queued
        return entries[0] if entries else None

    def measure_progress(self, now: float) -> dict[str, float]:
        """Return the task counts of the running launches and, once one has finished, the time left."""
        finished = sum(entry.summary.tile_count for entry in self.running)
        total = sum(entry.load.tasks for entry in self.running)
        metrics: dict[str, float] = {"finished_tasks": finished, "total_tasks": total}
        if finished:
            start_time = next(entry.dispatch_time for entry in self.running if entry.records)
            metrics["remaining_seconds"] = (now - start_time) * max(0, total - finished) / finished
        return metrics

    def add_entry(self, entry: Entry) -> None:
        if entry.records:
            self._last_ordinal = entry.ordinal
            if self.running_predictions and not self._adopt_prediction(entry):
                self._statistics["runahead_mispredictions"] += 1
                self.discard_predictions()
            elif entry.state == EntryState.QUEUED and self.queued_predictions:
                self.queued_predictions.popleft()
        if entry.state == EntryState.QUEUED:
            self.queued.append(entry)

    def _release_load(self, entry: Entry) -> None:
        if entry.dispatched_load is not None:
            self._dispatched_load = self._dispatched_load.subtract(entry.dispatched_load)
            entry.dispatched_load = None

    def _reserve_load(self, entry: Entry) -> None:
        self._release_load(entry)
        total = self._dispatched_load = self._dispatched_load.add(entry.load)
        entry.dispatched_load = entry.load
        statistics = self._statistics
        statistics["window_peak_launches"] = max(statistics["window_peak_launches"], total.launches)
        statistics["window_peak_tasks"] = max(statistics["window_peak_tasks"], total.tasks)
        statistics["window_peak_bytes"] = max(statistics["window_peak_bytes"], total.nbytes)

    def pop_complete_entries(self) -> list[Entry]:
        """Remove the oldest complete entry, and those that must retire together with it."""
        self._release_load(self.complete[0])
        return [self.complete.popleft()]

    def add_prediction(self, prediction: Prediction) -> bool:
        """Queue a prediction if it is for the next entry that is neither submitted nor predicted.

        Return False if it follows a fault or a gap, as opposed to being queued or merely late.
        """
        if prediction.ordinal != self._last_ordinal + self.prediction_count + 1 or self.fault is not None:
            return prediction.ordinal <= self._last_ordinal
        stages = zip(prediction.descriptor.stages, prediction.descriptor.environments, strict=True)
        records = [
            StageRecord(stage, _PREDICTED_ORIGIN, environment, None, []) for stage, environment in stages
        ]
        entry = Entry(records, {}, prediction.load, is_confirmed=False)
        for version in entry.get_output_versions():
            if (data := prediction.uploads.get(version.serial)) is not None:
                entry.uploads[version] = np.ndarray(version.shape, version.dtype, data)
        self.queued_predictions.append(entry)
        return True

    def _adopt_prediction(self, entry: Entry) -> bool:
        """Let entry take over the oldest prediction if their descriptors and uploads are the same bytes."""
        prediction = self.running_predictions[0]
        versions, predicted_versions = entry.get_output_versions(), prediction.get_output_versions()
        if len(versions) != len(predicted_versions) or entry.runs_alone or entry.runs_to_end:
            return False
        if entry.cache_plan is not None:
            return False
        if entry.encode_uploads() != prediction.encode_uploads():
            return False
        self._versions.transfer_ids(predicted_versions, versions)
        try:
            is_equal = encode_with_digests(entry.make_descriptor(), {}) == prediction.descriptor
        except ENCODING_ERRORS:
            is_equal = False
        if not is_equal:
            self._versions.transfer_ids(versions, predicted_versions)
            return False
        self.running_predictions.popleft()
        self._release_load(prediction)
        self._reserve_load(entry)
        entry.state, entry.sequence = EntryState.DISPATCHED, prediction.sequence
        entry.outputs, entry.dispatch_time = prediction.outputs, prediction.dispatch_time
        entry.summary, entry.task_digests = prediction.summary, prediction.task_digests
        self._by_sequence[entry.sequence] = entry
        # Only entries without stages can be queued ahead of a running prediction.
        self.running += [*self.queued, entry]
        self.queued.clear()
        self._statistics["runahead_hits"] += entry.load.launches
        self._statistics["launches_dispatched"] += entry.load.launches
        return True

    def discard_predictions(self) -> None:
        self.queued_predictions.clear()
        if self.running_predictions:
            self._squash_from(self.running_predictions[0])
            self._drop_entries(self.running_predictions)

    def dispatch_entries(
        self,
        admit_effects: Callable[[Entry], bool],
        reserve_storage: Callable[[Entry], bool],
        limit: Load,
        prediction_limit: Load,
        replay_load: Load,
        get_spare_bytes: Callable[[], int],
        now: float,
    ) -> None:
        """Dispatch what may run. One that runs alone also needs admit_effects, once it is the oldest.

        replay_load is what a restricted replay occupies of both limits. Large entries may exceed their
        bytes, up to get_spare_bytes().
        """
        if replay_load.launches:
            limit, prediction_limit = limit.subtract(replay_load), prediction_limit.subtract(replay_load)
        while self.queued:
            entry = self.queued[0]
            if entry.records:
                if self.fault is not None or entry.abort_cause is not None or self._is_running_effects():
                    return
                if entry.runs_alone and (self.complete or self.running or not admit_effects(entry)):
                    return
                if not reserve_storage(entry):
                    return
                is_occupied = self._dispatched_load.launches or replay_load.launches
                if is_occupied and not self._has_capacity(entry, limit, get_spare_bytes):
                    return
                if self._is_held(entry, now):
                    return
                if self._dispatch_chain(limit, prediction_limit, now):
                    continue
                if not self._dispatch_entry(entry, now):
                    return
                self._statistics["launches_dispatched"] += entry.load.launches
            elif self.fault is not None and not self.running_predictions:
                return
            self.running.append(self.queued.popleft())
        while self.queued_predictions and self.fault is None and not self._is_running_effects():
            entry = self.queued_predictions[0]
            if not self._has_capacity(entry, prediction_limit, get_spare_bytes) or self._is_held(entry, now):
                return
            if self._dispatch_chain(limit, prediction_limit, now):
                continue
            if not self._resolve_predicted_inputs(entry) or not self._dispatch_entry(entry, now):
                self.queued_predictions.clear()
                return
            self.running_predictions.append(self.queued_predictions.popleft())

    def _has_capacity(self, entry: Entry, limit: Load, get_spare_bytes: Callable[[], int]) -> bool:
        load = self._dispatched_load.add(entry.load)
        if load.nbytes <= limit.nbytes:
            return load.is_within(limit)
        entries = chain([entry], self.complete, self.running, self.running_predictions)
        return can_overlap(load, limit, max([item.load.nbytes for item in entries]), get_spare_bytes())

    def _is_held(self, entry: Entry, now: float) -> bool:
        """Whether the oldest queued entry or prediction should wait, although it may run."""
        return False

    def _dispatch_chain(self, limit: Load, prediction_limit: Load, now: float) -> bool:
        """Dispatch several of the oldest queued entries and predictions as one, or return False."""
        return False

    def _is_running_effects(self) -> bool:
        return bool(self.running) and self.running[0].runs_alone

    def _resolve_predicted_inputs(self, entry: Entry) -> bool:
        """Point the inputs of a prediction at the live versions with their serials, if these are alike."""
        outputs = {version.serial: version for version in entry.get_output_versions()}
        if any(map(self._versions.find_version, outputs)):
            return False
        for record in entry.records:
            stage = record.stage
            for leaf in chain.from_iterable(iterate_leaves(operand.expression) for operand in stage.operands):
                if type(leaf) is Stored:
                    if (version := self._find_version(leaf.version, outputs)) is None:
                        return False
                    leaf.version = version
            if stage.base is not None:
                stage.base = self._find_version(stage.base, outputs)
                if stage.base is None:
                    return False
        return True

    def _find_version(self, predicted: Version, outputs: dict[VersionSerial, Version]) -> Version | None:
        version = outputs.get(predicted.serial) or self._versions.find_version(predicted.serial)
        if version is None or (version.dtype_code, version.blocks) != (
            predicted.dtype_code,
            predicted.blocks,
        ):
            return None
        return version

    def _dispatch_entry(self, entry: Entry, now: float) -> bool:
        """Return False, and set abort_cause, if entry cannot be encoded."""
        outputs = entry.get_output_versions()
        self._versions.assign_ids([v for v in outputs if not v.id] if entry.finished_stage_count else outputs)
        for record in entry.records:
            if not all(version.id for version in record.inputs):
                raise RuntimeError(f"launch {record.origin} reads a version that has been freed")
        try:
            self.dispatcher.dispatch_entry(entry)
        except ENCODING_ERRORS as error:
            self._reset_entry(entry)
            entry.abort_cause = ClusterError(f"the launch could not be encoded for the nodes: {error!r}")
            return False
        self._by_sequence[entry.sequence] = entry
        self._reserve_load(entry)
        entry.dispatch_time = now
        return True

    def collect_reports(self, now: float) -> None:
        """Take the outputs, the summaries, the least fault and the watermark from the root of the tree."""
        tree = self.dispatcher.tree
        self.dispatcher.release_uploads()
        for output in tree.outputs:
            if (entry := self._by_sequence.get(output.key[0])) is not None:
                entry.outputs.append(output)
        tree.outputs.clear()
        for sequence, summary in tree.summaries.items():
            if (entry := self._by_sequence.get(sequence)) is not None:
                entry.summary = entry.summary.combine(summary)
        tree.summaries.clear()
        for sequence, records in tree.task_digests.items():
            if (entry := self._by_sequence.get(sequence)) is not None:
                entry.task_digests += records
        tree.task_digests.clear()
        for tile_fault in tree.tile_faults:
            if (entry := self._by_sequence.get(tile_fault.key[0])) is not None:
                entry.tile_faults.append(tile_fault)
        tree.tile_faults.clear()
        if tree.statistics:
            self._statistics.update(tree.statistics)
            tree.statistics.clear()
        if (fault := tree.launches.fault) is not None and fault is not self.fault:
            if self.fault is not None and self.fault.key == fault.key and not fault.is_abridged:
                self.fault = fault  # The Squash for this key has been sent.
            else:
                self._halt_after(fault)
        watermark = (
            tree.launches.value if self.fault is None else min(tree.launches.value, self.fault.key[0] - 1)
        )
        while self.running and self.running[0].sequence <= watermark:
            if (entry := self.running[0]).outputs:
                if fault := pin_registry.compare_outputs(entry.outputs, keeps_digests=not entry.runs_to_end):
                    self._halt_after(fault)
                    return
                entry.outputs = [output for output in entry.outputs if output.channel != PIN_CHANNEL]
            self._complete_oldest_entry(now)

    def _complete_oldest_entry(self, now: float) -> None:
        entry = self.running.popleft()
        self._by_sequence.pop(entry.sequence, None)
        if entry.summary.properties:
            entry.properties |= entry.summary.properties
        self._count_repeated_tasks(entry)
        entry.descriptor, entry.complete_time, entry.state = b"", now, EntryState.COMPLETE
        self.complete.append(entry)

    def _count_repeated_tasks(self, entry: Entry) -> None:
        if entry.lost_tile_count or entry.summary.reused_tile_count:
            reused_count = entry.summary.reused_tile_count
            self._statistics["tasks_reused"] += reused_count
            # Reports lag, so the surviving nodes can reuse more tiles than were known to have finished.
            self._statistics["tasks_recomputed"] += max(
                entry.departed_tile_count, entry.lost_tile_count - reused_count
            )

    def count_departed_tiles(self, member_indices: list[int]) -> None:
        """Record what the members that a new epoch lacks had finished of the running launches."""
        for entry in self.running:
            counts = entry.summary.member_tile_counts or {}
            entry.departed_tile_count += sum(counts.get(index, 0) for index in member_indices)

    def _halt_after(self, fault: TaskFault) -> None:
        """Stop everything younger than a fault. Real entries are queued again: the fault may not stand."""
        self.fault = fault
        failed_entry = self._by_sequence[fault.key[0]]
        self.dispatcher.squash_after(fault.key)
        self.queued_predictions.clear()
        while self.running_predictions and self.running_predictions[-1] is not failed_entry:
            self._drop_entries(deque([self.running_predictions.pop()]))
        while not self.running_predictions and self.running[-1] is not failed_entry:
            self._reset_entry(self.running[-1])
            self.queued.appendleft(self.running.pop())

    def get_final_fault(self) -> TaskFault | None:
        """Return the fault if it is in the oldest entry and no earlier task of that entry can still fail."""
        if (
            self.fault is None
            or self.fault.is_abridged
            or self.complete
            or not self.running
            or self.running[0].sequence != self.fault.key[0]
        ):
            return None
        if self.dispatcher.tree.launches.value < self.fault.key[0]:
            return None
        # The changed values of a pinned source may have caused the fault.
        outputs = (output for output in self.running[0].outputs if output.key <= self.fault.key)
        return pin_registry.compare_outputs(outputs, keeps_digests=False) or self.fault

    def _squash_from(self, entry: Entry) -> None:
        self.dispatcher.squash_after((entry.sequence, -1, -1))
        if self.fault is not None and self.fault.key[0] >= entry.sequence:
            self.fault = None

    def _reset_entry(self, entry: Entry) -> None:
        self._release_load(entry)
        self._by_sequence.pop(entry.sequence, None)
        for version in entry.get_output_versions():
            self._versions.free_version(version)
        entry.state, entry.sequence, entry.outputs = EntryState.QUEUED, SequenceNumber(0), []
        entry.lost_tile_count = max(entry.lost_tile_count, entry.summary.tile_count)
        entry.summary, entry.task_digests, entry.tile_faults = LaunchSummary(), bytearray(), []
        entry.finished_stage_count = 0

    def _drop_entries(self, entries: deque[Entry]) -> None:
        while entries:
            entry = entries.popleft()
            self._on_squash(entry)
            self._free_kept_outputs(entry)
            self._reset_entry(entry)

    def _free_kept_outputs(self, entry: Entry) -> None:
        for version in entry.get_kept_versions():
            self._versions.free_version(version)
        entry.kept_outputs = {}

    def discard_kept_outputs(self) -> None:
        """The inputs of the queued entries will be computed again, and may then have other bytes."""
        for entry in self.queued:
            self._free_kept_outputs(entry)

    def measure_running_seconds(self, now: float) -> float:
        """Return for how long the oldest launch has been on the nodes."""
        oldest = next(
            (entry for entry in (*self.complete, *self.running, *self.queued) if entry.records), None
        )
        return now - oldest.dispatch_time if oldest and (oldest.sequence or oldest.kept_outputs) else 0.0

    def requeue_entries(self, retired_entries: Iterable[Entry] = ()) -> None:
        """Undo every dispatch. retired_entries, which are older than the window, join it again."""
        retired_entries = list(retired_entries)
        entries = chain(self.complete, self.running, self.running_predictions)
        first_sequence = min(
            [entry.sequence for entry in entries if entry.sequence], default=self.dispatcher.last_sequence + 1
        )
        is_exact = not (retired_entries or self._has_unsquashed_dispatches)
        self.dispatcher.squash_after(FIRST_TASK_KEY, first_sequence if is_exact else 0)
        self.reset_entries(retired_entries)
        self._has_unsquashed_dispatches = False

    def reset_entries(self, retired_entries: Iterable[Entry] = ()) -> None:
        """Like requeue_entries, if the nodes run nothing of this epoch."""
        self._has_unsquashed_dispatches = True
        self.fault = None
        self.queued_predictions.clear()
        self._drop_entries(self.running_predictions)
        self.queued = deque(chain(retired_entries, self.complete, self.running, self.queued))
        self.complete.clear()
        self.running.clear()
        for entry in self.queued:
            self._reset_entry(entry)

    def split_oldest_entry(self, older: Entry, younger: Entry) -> None:
        """Undo every dispatch, and replace the oldest entry by its two parts."""
        self.requeue_entries()
        entry = self.queued.popleft()
        younger.position, younger.end_load = entry.position, entry.end_load
        older.position = LaunchPosition(entry.position - younger.load.launches)
        older.end_load = entry.end_load.subtract(entry.load).add(older.load)
        for part in (younger, older):
            part.is_replay, part.retired_digest = entry.is_replay, entry.retired_digest
            self.queued.appendleft(part)

    def discard_entries(self, retired_entries: Iterable[Entry] = ()) -> None:
        self.requeue_entries(retired_entries)
        self._drop_entries(self.queued)

    def cancel_entry(self, entry: Entry) -> None:
        """Squash the youngest real entry, whose call was interrupted before it returned."""
        self.discard_predictions()
        for entries in (self.queued, self.running, self.complete):
            if entries and entries[-1] is entry:
                if entry.sequence:
                    self._squash_from(entry)
                self._drop_entries(deque([entries.pop()]))
