"""The reorder buffer proper: unretired entries in program order, followed by predictions."""

from collections import Counter, deque
from collections.abc import Callable, Iterable
from itertools import chain

import numpy as np

from reorder.driver.core.dispatch import Dispatcher
from reorder.driver.entry import Entry, EntryState, Load, Prediction, StageRecord
from reorder.driver.launch import Origin
from reorder.primitives.expressions import Stored, iterate_leaves
from reorder.primitives.stage import encode_with_digests
from reorder.protocol.messages import TaskFault
from reorder.protocol.version import Version

_PREDICTED_ORIGIN = Origin(0, "prediction", "", 0)


class Window:
    """In program order: complete, running, queued, then running_predictions and queued_predictions.

    A prediction runs only while no real entry is queued, so sequence numbers follow that order.
    """

    dispatcher: Dispatcher

    def __init__(self, statistics: Counter[str], on_squash: Callable[[Entry], None]) -> None:
        self._statistics = statistics
        self._on_squash = on_squash
        self.complete: deque[Entry] = deque()
        self.running: deque[Entry] = deque()
        self.queued: deque[Entry] = deque()
        self.running_predictions: deque[Entry] = deque()
        self.queued_predictions: deque[Entry] = deque()
        self.fault: TaskFault | None = None
        """The least fault so far. Its entry is the youngest running one, and nothing more is dispatched."""
        self.versions: dict[int, Version] = {}
        """Live versions by serial, through which a prediction finds its inputs."""
        self.load = Load()
        self._dispatched_load = Load()
        """The part of load that the nodes hold. A replay can queue more than fits in the window."""
        self._by_sequence: dict[int, Entry] = {}
        self._last_ordinal = 0

    @property
    def is_empty(self) -> bool:
        return not (self.complete or self.running or self.queued)

    @property
    def prediction_count(self) -> int:
        return len(self.running_predictions) + len(self.queued_predictions)

    def free_version(self, version: Version) -> None:
        if self.versions.get(version.serial) is version:
            del self.versions[version.serial]
        self.dispatcher.free_version(version)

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
            self.load = self.load.add(entry.load)

    def _set_dispatched_load(self, entry: Entry, load: Load) -> None:
        total = self._dispatched_load = self._dispatched_load.subtract(entry.dispatched_load).add(load)
        entry.dispatched_load = load
        statistics = self._statistics
        statistics["window_peak_launches"] = max(statistics["window_peak_launches"], total.launches)
        statistics["window_peak_tasks"] = max(statistics["window_peak_tasks"], total.tasks)
        statistics["window_peak_bytes"] = max(statistics["window_peak_bytes"], total.nbytes)

    def pop_complete_entry(self) -> Entry:
        entry = self.complete.popleft()
        self._set_dispatched_load(entry, Load())
        self.load = self.load.subtract(entry.load)
        return entry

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
        if len(versions) != len(predicted_versions) or entry.side_effects:
            return False
        if entry.encode_uploads() != prediction.encode_uploads():
            return False
        for version, predicted in zip(versions, predicted_versions, strict=True):
            version.id = predicted.id
        if encode_with_digests(entry.make_descriptor(), {}) != prediction.descriptor:
            for version in versions:
                version.id = 0
            return False
        self.running_predictions.popleft()
        self.load = self.load.subtract(prediction.load).add(entry.load)
        self._set_dispatched_load(prediction, Load())
        self._set_dispatched_load(entry, entry.load)
        self.versions.update((version.serial, version) for version in versions)
        entry.state, entry.sequence = EntryState.DISPATCHED, prediction.sequence
        entry.outputs, entry.dispatch_time = prediction.outputs, prediction.dispatch_time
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
        self, is_committed: Callable[[], bool], limit: Load, prediction_limit: Load, now: float
    ) -> None:
        """Dispatch what may run. An entry with side effects runs alone, once all older ones commit."""
        while self.queued:
            entry = self.queued[0]
            if entry.records:
                if self.fault is not None or self._is_running_effects():
                    return
                if entry.side_effects and (self.complete or self.running or not is_committed()):
                    return
                if self._dispatched_load.launches and not self._dispatched_load.add(entry.load).is_within(
                    limit
                ):
                    return
                self._dispatch_entry(entry, now)
                self._statistics["launches_dispatched"] += entry.load.launches
            elif self.fault is not None and not self.running_predictions:
                return
            self.running.append(self.queued.popleft())
        while self.queued_predictions and self.fault is None and not self._is_running_effects():
            entry = self.queued_predictions[0]
            if not self.load.add(entry.load).is_within(prediction_limit):
                return
            if not self._resolve_predicted_inputs(entry):
                self.queued_predictions.clear()
                return
            self._dispatch_entry(entry, now)
            self.load = self.load.add(entry.load)
            self.running_predictions.append(self.queued_predictions.popleft())

    def _is_running_effects(self) -> bool:
        return bool(self.running) and self.running[0].side_effects

    def _resolve_predicted_inputs(self, entry: Entry) -> bool:
        """Point the inputs of a prediction at the live versions with their serials, if these are alike."""
        outputs = {version.serial: version for version in entry.get_output_versions()}
        if not outputs.keys().isdisjoint(self.versions):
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

    def _find_version(self, predicted: Version, outputs: dict[int, Version]) -> Version | None:
        version = outputs.get(predicted.serial) or self.versions.get(predicted.serial)
        if version is None or (version.dtype_code, version.blocks) != (
            predicted.dtype_code,
            predicted.blocks,
        ):
            return None
        return version

    def _dispatch_entry(self, entry: Entry, now: float) -> None:
        self.dispatcher.dispatch_entry(entry)
        for record in entry.records:
            if not all(version.id for version in record.inputs):
                raise RuntimeError(f"launch {record.origin} reads a version that has been freed")
        self.versions.update((version.serial, version) for version in entry.get_output_versions())
        self._by_sequence[entry.sequence] = entry
        self._set_dispatched_load(entry, entry.load)
        entry.dispatch_time = now

    def collect_reports(self, now: float) -> None:
        """Take the outputs, the least fault and the watermark from the root of the tree."""
        tree = self.dispatcher.tree
        for output in tree.outputs:
            if (entry := self._by_sequence.get(output.key[0])) is not None:
                entry.outputs.append(output)
        tree.outputs.clear()
        if (fault := tree.launches.fault) is not None and fault is not self.fault:
            self._halt_after(fault)
        watermark = (
            tree.launches.value if self.fault is None else min(tree.launches.value, self.fault.key[0] - 1)
        )
        while self.running and self.running[0].sequence <= watermark:
            entry = self.running.popleft()
            self._by_sequence.pop(entry.sequence, None)
            entry.descriptor, entry.complete_time, entry.state = b"", now, EntryState.COMPLETE
            self.complete.append(entry)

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
            or self.complete
            or not self.running
            or self.running[0].sequence != self.fault.key[0]
        ):
            return None
        return self.fault if self.dispatcher.tree.launches.value >= self.fault.key[0] else None

    def _squash_from(self, entry: Entry) -> None:
        self.dispatcher.squash_after((entry.sequence, -1, -1))
        if self.fault is not None and self.fault.key[0] >= entry.sequence:
            self.fault = None

    def _reset_entry(self, entry: Entry) -> None:
        self._set_dispatched_load(entry, Load())
        self._by_sequence.pop(entry.sequence, None)
        for version in entry.get_output_versions():
            self.free_version(version)
        entry.state, entry.sequence, entry.outputs = EntryState.QUEUED, 0, []

    def _drop_entries(self, entries: deque[Entry]) -> None:
        while entries:
            entry = entries.popleft()
            self._reset_entry(entry)
            self.load = self.load.subtract(entry.load)
            self._on_squash(entry)

    def requeue_entries(self, retired_entries: Iterable[Entry] = ()) -> None:
        """Undo every dispatch. retired_entries, which are older than the window, join it again."""
        self.dispatcher.squash_after((0, 0, 0))
        self.fault = None
        self.queued_predictions.clear()
        self._drop_entries(self.running_predictions)
        self.queued = deque(chain(retired_entries, self.complete, self.running, self.queued))
        self.complete.clear()
        self.running.clear()
        self.load = Load()
        for entry in self.queued:
            self._reset_entry(entry)
            self.load = self.load.add(entry.load)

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
