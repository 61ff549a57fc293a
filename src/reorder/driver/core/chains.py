"""Consecutive per-tile launches that run as one stage, which stores only the result of the last.

The members of a chain share one dispatch. They complete together, and they retire together with the drops of
their intermediate results, so that no retired state names a version that was never stored. In every other
case the window undoes the dispatch and queues the members again: an error, output, or a value that the
program keeps always comes from an ordinary launch. See journal/decisions/launch-fusion.md.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from reorder.driver.entry import UNKNOWN_DIGEST, Entry, EntryState
from reorder.primitives.expressions import Stored
from reorder.primitives.stage import Stage
from reorder.primitives.tile_chains import pack_chain
from reorder.protocol.messages import LaunchSummary
from reorder.protocol.version import Version
from reorder.user_code.classification import CodeManifest

MAX_KERNEL_BYTES = 1 << 14
RUNNING_TIMEOUT_SECONDS = 1.0
"""Beyond twice the expected time. A function that never returns must not hide the error of an older one."""
IDLE_TIMEOUT_SECONDS = 0.1
"""For the next launch or drop that a complete chain needs in order to retire."""


def is_fusible_function(manifest: CodeManifest) -> bool:
    """Nothing is restored between the calls of a chain, and a call can run again after it has returned."""
    return manifest.is_stateless


def get_fusible_manifest(entry: Entry) -> CodeManifest | None:
    """Return the manifest of a launch that maps stored tiles to tiles, and that can be repeated later."""
    if len(entry.records) != 1 or entry.load.launches != 1 or entry.abort_cause or not entry.can_reuse:
        return None
    stage = entry.records[0].stage
    if not stage.per_tile or stage.kernel is None or len(stage.kernel.data) > MAX_KERNEL_BYTES:
        return None
    if entry.runs_alone or entry.runs_to_end or entry.is_replay or entry.properties or entry.cache_plan:
        return None
    if len(stage.outputs) != 1 or stage.base or stage.digested or stage.lazy_operands:
        return None
    if not all(type(operand.expression) is Stored for operand in stage.operands):
        return None
    manifest = stage.kernel.get_manifest()
    return manifest if manifest and is_fusible_function(manifest) else None


def _get_operand_versions(stage: Stage) -> list[Version]:
    return [operand.expression.version for operand in stage.operands if type(operand.expression) is Stored]


def _describe_call(entry: Entry) -> tuple[object, ...]:
    record = entry.records[0]
    stage, axes = record.stage, [operand.axes for operand in record.stage.operands]
    return (
        stage.loop,
        axes,
        stage.outputs[0].axes,
        stage.takes_context,
        stage.exact_dtypes,
        record.environment,
    )


def find_forwarded_operand(producer: Entry, consumer: Entry) -> int | None:
    """Return the index of the operand through which consumer reads producer, if the two can be fused.

    Their stages must differ only in the function and in that operand, which is laid out like their results.
    """
    if not (get_fusible_manifest(producer) and get_fusible_manifest(consumer)):
        return None
    if _describe_call(producer) != _describe_call(consumer):
        return None
    stage, next_stage = producer.records[0].stage, consumer.records[0].stage
    inputs, next_inputs = _get_operand_versions(stage), _get_operand_versions(next_stage)
    changed = [index for index, version in enumerate(inputs) if version.serial != next_inputs[index].serial]
    if len(changed) != 1:
        return None
    index, output = changed[0], stage.outputs[0]
    if next_inputs[index].serial != output.version.serial or stage.operands[index].axes != output.axes:
        return None
    versions = inputs[index], output.version, next_stage.outputs[0].version
    return index if len({(version.dtype_code, version.shape) for version in versions}) == 1 else None


def inherit_success(previous: Entry, entry: Entry) -> bool:
    """Return whether entry, which directly follows previous, has already succeeded in the chain of previous.

    Its call then need not wait for the I/O thread. Call this on the user's thread, before entry is submitted.
    """
    if previous.successors is None or len(entry.records) != 1:
        return False
    operand_index, kernels = previous.successors
    kernel = entry.records[0].stage.kernel
    if not (
        kernel and kernel.data == kernels[0].data and find_forwarded_operand(previous, entry) == operand_index
    ):
        return False
    entry.retired_digest = UNKNOWN_DIGEST
    entry.successors = (operand_index, kernels[1:]) if len(kernels) > 1 else None
    return True


class HeldVersions:
    """The registers that hold any of some versions, as of the last entry that has been recorded."""

    def __init__(self) -> None:
        self.serials_by_key: dict[str, set[int]] = {}

    def record_writes(self, entry: Entry, serials: set[int]) -> None:
        for key, value in entry.writes.items():
            self.serials_by_key.pop(key, None)
            if value is not None and (held := serials.intersection([item.serial for item in value.versions])):
                self.serials_by_key[key] = held

    def holds_only(self, serial: int) -> bool:
        return all(serials == {serial} for serials in self.serials_by_key.values())


def get_result_serial(entry: Entry) -> int:
    return entry.records[0].stage.outputs[0].version.serial


class Chain:
    def __init__(self, members: Sequence[Entry], operand_index: int, expected_seconds: float) -> None:
        """members are real entries followed by predictions. Pass the real ones to record_entry."""
        stages = [entry.records[0].stage for entry in members]
        kernels = [stage.kernel for stage in stages if stage.kernel]
        kernel = pack_chain(kernels, operand_index, stages[0].takes_context, stages[0].exact_dtypes)
        stage = replace(stages[0], kernel=kernel, outputs=stages[-1].outputs)
        self.fused_entry = Entry([replace(members[0].records[0], stage=stage)], {}, members[0].load)
        """What the nodes run and report on. Having no origin, it is confined like a prediction."""
        self.length = len(members)
        self._operand_index, self._kernels = operand_index, kernels
        self.members: list[Entry] = []
        """The real ones."""
        self.last_entry: Entry | None = None
        """The member or drop after which every member is real and no register holds an intermediate."""
        self._intermediate_serials = set(map(get_result_serial, members[:-1]))
        self._held = HeldVersions()
        self._deadline: float | None = None
        self._running_timeout = RUNNING_TIMEOUT_SECONDS + 2 * expected_seconds

    @property
    def is_adopted(self) -> bool:
        return len(self.members) == self.length

    @property
    def keeps_intermediates(self) -> bool:
        """Whether the program holds more than the input and the result of its latest launch."""
        return self.is_adopted or len(self._held.serials_by_key) > 2

    @property
    def can_retire(self) -> bool:
        entry = self.last_entry
        return entry is not None and entry.state == EntryState.COMPLETE and entry.is_confirmed

    @property
    def has_valid_result(self) -> bool:
        """Output or a detected property could not be attributed to its launch."""
        return not (self.fused_entry.outputs or self.fused_entry.summary.properties)

    def record_entry(self, entry: Entry) -> None:
        """Take the next real entry, which is a member or has no stages."""
        if entry.records:
            self.members.append(entry)
        self._held.record_writes(entry, self._intermediate_serials)
        self._deadline = None
        if self.is_adopted and not self._held.serials_by_key:
            self.last_entry = entry

    def get_intermediate_versions(self) -> Iterable[Version]:
        return (version for entry in self.members[:-1] for version in entry.get_output_versions())

    def complete_member(self, entry: Entry) -> None:
        """Give entry its share of the summary. The digests are those that the last member has by itself."""
        total, is_last = self.fused_entry.summary, self.is_adopted and entry is self.members[-1]
        entry.summary = LaunchSummary(
            total.digest if is_last else UNKNOWN_DIGEST,
            total.properties,
            total.tile_count,
            total.block_count,
            total.total_seconds / self.length,
            (total.slowest_block[0] / self.length, *total.slowest_block[1:]),
            executor_seconds=total.executor_seconds / self.length,
            stage_times=total.stage_times and {0: total.stage_times[0] / self.length},
        )
        entry.retired_digest, self._deadline = UNKNOWN_DIGEST, None
        if is_last:
            entry.task_digests = self.fused_entry.task_digests
        elif entry is self.members[-1]:
            entry.successors = self._operand_index, self._kernels[len(self.members) :]

    def has_timed_out(self, now: float) -> bool:
        """Call this on each tick while the first member is the oldest entry of the window."""
        is_complete = self.members[0].state == EntryState.COMPLETE
        if self._deadline is None:
            self._deadline = now + (IDLE_TIMEOUT_SECONDS if is_complete else self._running_timeout)
        return now > self._deadline and not (is_complete and self.last_entry)
