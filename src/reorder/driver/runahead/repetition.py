"""Predicts the next launches of a tight loop without a fork, as a processor's stride predictor does.

If each iteration makes the same launches, on versions whose serials grow by a constant stride, the next
iteration follows from the last. The end of the loop is always mispredicted, so this is for short tasks only.
The window adopts a prediction only if its descriptor equals the real one.
See journal/decisions/small-launches.md.
"""

from collections import deque
from collections.abc import Callable
from operator import sub

from msgspec.structs import replace

from reorder.driver.core.chains import find_forwarded_operand, is_fusible_function
from reorder.driver.entry import UNKNOWN_DIGEST, Entry, EntryState, Prediction
from reorder.driver.runahead.loops import count_remaining_iterations
from reorder.primitives.expressions import Expression, Stored
from reorder.primitives.stage import Descriptor, Operand, Output, Stage
from reorder.protocol.identifiers import VersionSerial
from reorder.protocol.version import Version

MAX_PERIOD = 4
"""Launches per iteration."""
MIN_REPETITIONS = 1
"""Of a stride, before it is extrapolated."""
BACKOFF_FACTOR = 4
MAX_DEPTH = 8
MIN_CHAIN_LAUNCHES = 8
CHAIN_DIVISOR = 4
"""While the end of a fused loop is unknown, a chain has this fraction of the launches so far."""
MAX_BLOCK_SECONDS = 0.01
"""With longer tasks a fork costs less than the misprediction."""
MAX_PAYLOAD_BYTES = 1 << 20
"""The recent launches stay in memory, with their pickled functions."""
MAX_LINES = 4096


class _Occurrence:
    """One launch, and how it differs from the previous launch of its line."""

    __slots__ = ("entry", "line", "period", "repetition_count", "strides", "versions")

    def __init__(self, entry: Entry) -> None:
        self.entry = entry
        self.line = entry.origin.call_site if entry.origin else None
        self.versions = [version for record in entry.records for version in record.inputs]
        self.versions += entry.get_output_versions()
        self.period = self.repetition_count = 0
        self.strides: list[int] = []

    def compare_with(self, previous: "_Occurrence") -> None:
        if len(self.versions) != len(previous.versions) or _list_code(self.entry) != _list_code(
            previous.entry
        ):
            return
        self.period = self.entry.ordinal - previous.entry.ordinal
        self.strides = list(map(sub, _list_serials(self.versions), _list_serials(previous.versions)))
        if (self.period, self.strides) == (previous.period, previous.strides):
            self.repetition_count = previous.repetition_count + 1

    def continue_chain(self, previous: "_Occurrence") -> None:
        """In a loop over a range, one launch that can be fused with the previous one implies the strides."""
        index, origin = find_forwarded_operand(previous.entry, self.entry), self.entry.origin
        if index is not None and origin and count_remaining_iterations(*origin.line):
            self.strides[index] = self.strides[-1]
            self.repetition_count = previous.period = 1

    def extrapolate(self, iteration_count: int) -> Prediction:
        versions = {
            old: Version(
                VersionSerial(old.serial + iteration_count * stride),
                old.dtype_code,
                old.blocks,
                old.placement,
            )
            for old, stride in zip(self.versions, self.strides, strict=True)
        }
        records = self.entry.records
        descriptor = Descriptor(
            [_rename_stage(record.stage, versions) for record in records],
            [record.environment for record in records],
        )
        return Prediction(self.entry.ordinal + iteration_count * self.period, self.entry.load, descriptor)


class RepetitionPredictor:
    def __init__(self, get_chain_limit: Callable[[Entry], int]) -> None:
        self._get_chain_limit = get_chain_limit
        self._recent: deque[_Occurrence] = deque(maxlen=2 * MAX_PERIOD)
        """With consecutive ordinals."""
        self._required_counts: dict[object, int] = {}
        """By line, if a misprediction has raised it above MIN_REPETITIONS."""
        self._first_ordinal = 0
        """Of the launch at which the predictions began, or 0."""
        self._predicted_ordinal = 0
        self._end_ordinals: list[int] | None = None
        """For a loop that is fused: the launches at which it is likely to end, in order."""
        self._first_line: object = None
        self._launch_count = 0
        """Since _first_ordinal."""
        self._launch_counts: dict[object, int] = {}
        """By first line, when its fused loop last ended. A read in every nth iteration ends it too."""

    @property
    def is_active(self) -> bool:
        return self._first_ordinal > 0

    def record_launch(self, entry: Entry) -> bool:
        """Return whether entry continues a loop of short launches that can be predicted."""
        recent = self._recent
        if entry.uploads or entry.runs_alone or entry.payload_bytes > MAX_PAYLOAD_BYTES:
            recent.clear()
            return False
        if recent and recent[-1].entry.ordinal != entry.ordinal - 1:
            recent.clear()
        latest = _Occurrence(entry)
        for previous in list(recent)[: -MAX_PERIOD - 1 : -1]:
            if previous.line == latest.line:
                latest.compare_with(previous)
                if latest.period == 1 and not latest.repetition_count and self._get_chain_limit(entry) > 1:
                    latest.continue_chain(previous)
                break
        recent.append(latest)
        if latest.repetition_count < self._required_counts.get(latest.line, MIN_REPETITIONS):
            return False
        if len(recent) <= (period := latest.period):
            return False
        iteration = list(recent)[-period - 1 : -1]
        if not all(item.period == period and not item.entry.properties for item in iteration):
            return False
        if self.is_active:
            return any(_is_short(item.entry) for item in recent)
        return all(_is_short(item.entry) and _can_discard(item.entry) for item in iteration)

    def predict_launches(self) -> list[Prediction]:
        """Call this after record_launch has returned True. Several predictions at once share a message."""
        latest = self._recent[-1]
        ordinal, period = latest.entry.ordinal, latest.period
        if not self._first_ordinal:
            self._first_ordinal, self._first_line = ordinal, latest.line
        self._launch_count = ordinal - self._first_ordinal
        lead = max(0, self._predicted_ordinal - ordinal)
        if (depth := self._choose_depth(latest, lead)) <= lead:
            return []
        self._predicted_ordinal = ordinal + depth
        return [
            self._recent[offset % period - period].extrapolate(offset // period + 1)
            for offset in range(lead, depth)
        ]

    def _choose_depth(self, latest: _Occurrence, lead: int) -> int:
        """Return by how many launches the predictions should lead, given that they lead by lead."""
        entry = latest.entry
        launch_count, max_length = self._launch_count, self._get_chain_limit(entry)
        if 1 < max_length <= lead:
            return lead
        if max_length <= 1 or find_forwarded_operand(self._recent[-2].entry, entry) is None:
            depth = min(MAX_DEPTH, 2 + launch_count // 2)
            return lead if lead > depth // 2 else depth
        # A chain that passes the end of the loop is wasted, and its real launches run again.
        if self._end_ordinals is None:
            self._end_ordinals = self._estimate_end_ordinals(latest)
        for end_ordinal in self._end_ordinals:
            if end_ordinal >= entry.ordinal:
                return min(lead + max_length - (not lead), end_ordinal - entry.ordinal)
        length = min(max_length, max(MIN_CHAIN_LAUNCHES, launch_count // CHAIN_DIVISOR))
        return lead if lead >= length else lead + length - (not lead)

    def _estimate_end_ordinals(self, latest: _Occurrence) -> list[int]:
        entry, ordinals = latest.entry, []
        if entry.origin and (count := count_remaining_iterations(*entry.origin.line)) is not None:
            ordinals.append(entry.ordinal + count * latest.period)
        if (count := self._launch_counts.get(self._first_line)) is not None:
            ordinals.append(self._first_ordinal + count)
        return sorted(ordinals)

    def reset(self, is_wasted: bool) -> None:
        """The predictions have been discarded. If is_wasted, as after a very short loop, start later."""
        if is_wasted and self._recent:
            if len(self._required_counts) >= MAX_LINES:
                self._required_counts.clear()
            for line in {item.line for item in self._recent}:
                self._required_counts[line] = BACKOFF_FACTOR * self._required_counts.get(
                    line, MIN_REPETITIONS
                )
        self._recent.clear()
        self._first_ordinal = self._predicted_ordinal = 0
        if self._end_ordinals is not None:
            if len(self._launch_counts) >= MAX_LINES:
                self._launch_counts.clear()
            self._launch_counts[self._first_line], self._end_ordinals = self._launch_count, None


def _list_serials(versions: list[Version]) -> list[int]:
    return [version.serial for version in versions]


def _list_code(entry: Entry) -> list[object]:
    stages = [record.stage for record in entry.records]
    return [(stage.kernel and stage.kernel.data, stage.loop, stage.written_region) for stage in stages]


def _is_short(entry: Entry) -> bool:
    if entry.retired_digest == UNKNOWN_DIGEST:
        return True
    return entry.state >= EntryState.COMPLETE and entry.summary.slowest_block[0] < MAX_BLOCK_SECONDS


def _can_discard(entry: Entry) -> bool:
    """A discarded task that may have changed a library costs a new executor, and a reload is not seen."""
    manifests = [record.stage.kernel.get_manifest() for record in entry.records if record.stage.kernel]
    return all(
        is_fusible_function(manifest) or not (manifest.can_change_libraries or manifest.packages)
        for manifest in filter(None, manifests)
    )


def _rename_stage(stage: Stage, versions: dict[Version, Version]) -> Stage:
    return replace(
        stage,
        operands=tuple([Operand(_rename(item.expression, versions), item.axes) for item in stage.operands]),
        outputs=tuple([Output(versions[item.version], item.axes) for item in stage.outputs]),
        base=stage.base and versions[stage.base],
    )


def _rename(expression: Expression, versions: dict[Version, Version]) -> Expression:
    if type(expression) is Stored:
        return Stored(versions[expression.version])
    return expression.replace_children(
        tuple([_rename(child, versions) for child in expression.get_children()])
    )
