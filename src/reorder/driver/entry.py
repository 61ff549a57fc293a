"""One entry of the reorder buffer: a fallible launch, or a batch of safe launches and drops."""

from collections.abc import Callable, Sequence
from enum import IntEnum
from typing import Any, NamedTuple

from msgspec import Struct, field
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.driver.call_site import WarningState
from reorder.driver.launch import Origin, Value
from reorder.primitives.expressions import Expression
from reorder.primitives.payload import Payload
from reorder.primitives.stage import Descriptor, Environment, Operand, Stage
from reorder.protocol.identifiers import Epoch, LaunchPosition, SequenceNumber
from reorder.protocol.messages import LaunchSummary, TaskFault, TaskOutput, TaskProperties
from reorder.protocol.version import Version

UNKNOWN_DIGEST = -1
"""Of a fused launch whose result was never stored, and which the program therefore cannot have seen."""


class Load(Struct, frozen=True, order=True, array_like=True, gc=False):
    """What occupies the window."""

    launches: int = 0
    tasks: int = 0
    nbytes: int = 0
    node_bytes: int = 0
    """One new block of each output. All of them may be on the same node, as in a loop of row writes."""
    upload_bytes: int = 0
    """Of the copies of NumPy operands in the driver."""

    def add(self, other: "Load") -> "Load":
        return Load(
            self.launches + other.launches,
            self.tasks + other.tasks,
            self.nbytes + other.nbytes,
            self.node_bytes + other.node_bytes,
            self.upload_bytes + other.upload_bytes,
        )

    def subtract(self, other: "Load") -> "Load":
        return Load(
            self.launches - other.launches,
            self.tasks - other.tasks,
            self.nbytes - other.nbytes,
            self.node_bytes - other.node_bytes,
            self.upload_bytes - other.upload_bytes,
        )

    def is_within(self, limit: "Load") -> bool:
        return (
            self.launches <= limit.launches
            and self.tasks <= limit.tasks
            and self.nbytes <= limit.nbytes
            and self.node_bytes <= limit.node_bytes
            and self.upload_bytes <= limit.upload_bytes
        )


class StageRecord(Struct, eq=False, gc=False):
    stage: Stage
    origin: Origin
    environment: Environment
    warning_state: WarningState | None
    inputs: Sequence[Version]
    """Once per occurrence."""
    reported_operands: tuple[Operand, ...] = ()
    """If not empty, a fault names regions of these instead of the stage's operands."""


class CachedResult(Struct, eq=False):
    """Versions without a backup that hold values of an expression, and that may be evicted together."""

    versions: list[Version]
    nbytes: int
    owners: set[Version]
    """The expression is dead once any of these is."""
    consumer: "CachePlan | None" = None
    """The plan that frees the blocks while it runs. No other may read them."""
    is_replaced: bool = False
    """The launch of consumer has retired."""
    has_failed_replacement: bool = False
    """A node was full during the launch of consumer."""

    @property
    def is_on_nodes(self) -> bool:
        return all(version.id for version in self.versions)

    @property
    def is_readable(self) -> bool:
        return self.consumer is None and self.is_on_nodes


class CachePlan(Struct, eq=False):
    """Stages that write the same versions as the ordinary ones of an entry, and use the cache."""

    records: list[StageRecord]
    load: Load
    """Without the bytes of fills."""
    reads: list[CachedResult]
    fills: list[CachedResult]
    originals: dict[Expression, Expression]
    """For the expression of each of reads, one that computes its values."""
    ordinary_ends: list[int]
    """For each of records, how many ordinary records it takes to finish the same stage of the launch."""
    consumed: list[CachedResult] = field(default_factory=list)
    """Those of results whose blocks it frees, so it can be dispatched only once."""
    saved_bytes: int = 0
    """By freeing them, at its peak."""
    ordinary_records: list[StageRecord] = field(default_factory=list)
    ordinary_load: Load = Load()
    ordinary_properties: TaskProperties = TaskProperties.NONE

    @property
    def results(self) -> list[CachedResult]:
        return [*self.reads, *self.fills]


class FinishedWrites(Struct, eq=False):
    """The blocks that one dispatch of a launch with writers has finished, by (stage, first tile)."""

    records: list[StageRecord]
    dispatch: tuple[Epoch, SequenceNumber]
    digests: dict[tuple[int, int], int]
    outputs: dict[tuple[int, int], list[TaskOutput]]
    properties: TaskProperties


class EntryState(IntEnum):
    QUEUED = 0
    DISPATCHED = 1
    COMPLETE = 2
    """Complete without a fault, as is every older entry."""
    RETIRED = 3
    """Part of the state that the program can observe. A full replay queues it again."""
    COMMITTED = 4


class Entry(Struct, eq=False):
    records: list[StageRecord]
    writes: dict[str, Value | None]
    """New values by register key. None is a drop."""
    load: Load
    origin: Origin | None = None
    """The first launch. None if the entry holds only drops, or is a prediction."""
    uploads: dict[Version, NDArray[Any]] = field(default_factory=dict)
    payload_bytes: int = 0
    """Of the pickled functions and constants that records refer to."""
    side_effects: bool = False
    """Run unconfined and alone, after all older launches have committed."""
    stages_files: bool = False
    """Write only files that nothing sees before a commit: run like side_effects, without that wait."""
    properties: TaskProperties = TaskProperties.NONE
    """As declared. The I/O thread adds what the executors detect, before the entry is complete."""
    runs_to_end: bool = False
    """Collect the exception of every tile in tile_faults. Such an entry is cancelled, never confirmed."""
    split: Callable[[int], tuple["Entry", "Entry"]] | None = None
    """For a batch: return new entries for the launches before a launch index, and for the others."""
    cache_plan: CachePlan | None = None
    """A dispatch either makes it the plan of records and load, or clears it."""
    context: Any = None
    """Belongs to the front end."""
    is_confirmed: bool = True
    """The call has returned. Only a confirmed entry retires."""
    is_deferred: bool = False
    """A fallible launch whose exception is raised at a later sync point."""
    has_returned: bool = False
    """The call of a fallible launch has returned, so the program may have changed any file."""
    ordinal: int = 0
    """Position among the entries that have stages, by which a prediction is paired with its launch."""
    end_load: Load = Load()
    """Sum of the loads of all entries up to this one."""

    # The remaining fields belong to the driver's I/O thread.
    state: EntryState = EntryState.QUEUED
    position: LaunchPosition = LaunchPosition(0)
    """That of its last launch."""
    sequence: SequenceNumber = SequenceNumber(0)
    summary: LaunchSummary = LaunchSummary()
    """Of the tasks that have finished since the last dispatch."""
    task_digests: bytearray = field(default_factory=bytearray)
    """Records of TASK_DIGEST_DTYPE, for the same tasks."""
    expected_digests: dict[int, dict[int, int]] = field(default_factory=dict)
    """For a step of a restricted replay. See Dispatch."""
    kept_outputs: dict[int, list[Version]] = field(default_factory=dict)
    """While it is queued, by stage: its outputs in an earlier epoch, whose finished blocks are kept."""
    finished_stage_count: int = 0
    """The stages of passes that finished in an earlier epoch. Their results have kept their ids."""
    finished_writes: FinishedWrites | None = None
    """While it is queued: what an earlier epoch has finished. The next dispatch takes it."""
    has_stale_objects: bool = False
    """A dispatch may have written to scratch from other inputs, or from kept results that were stale."""
    lost_tile_count: int = 0
    """The most tasks that had finished when a dispatch was undone."""
    departed_tile_count: int = 0
    """The tasks that nodes had finished when they were lost."""
    retired_digest: int | None = None
    """The digest with which the entry last retired. Completion in a chain sets it to UNKNOWN_DIGEST."""
    successors: tuple[int, Sequence[Payload]] | None = None
    """If predictions have completed in its chain: the index of their forwarded operand, and their kernels."""
    abort_cause: Exception | None = None
    """The entry fails with this as soon as it is the oldest."""
    descriptor: bytes = b""
    outputs: list[TaskOutput] = field(default_factory=list)
    tile_faults: list[TaskFault] = field(default_factory=list)
    """In the order of arrival."""
    dispatched_load: Load | None = None
    """What the entry contributes to the dispatched load of the window."""
    is_replay: bool = False
    can_reuse: bool = True
    """False once a kept result of its function has proved stale."""
    replaces_input: bool = False
    """It fits only if its input is dropped. See core/replacement.py."""
    awaits_cut: bool = False
    """It has not replaced its input, and fits once all older entries have committed."""
    dispatch_time: float = 0.0
    complete_time: float = 0.0

    @property
    def runs_alone(self) -> bool:
        return self.side_effects or self.stages_files

    @property
    def is_reproducible(self) -> bool:
        return not (self.properties or self.side_effects)

    @property
    def needs_prompt_commit(self) -> bool:
        """Whether a replay depends on files that the program may change once the call has returned."""
        return self.runs_alone or TaskProperties.READS_FILES in self.properties

    @property
    def log_bytes(self) -> int:
        """Return the memory of the driver that only a commit frees."""
        upload_bytes = sum([values.nbytes for values in self.uploads.values()])
        return self.payload_bytes + upload_bytes + len(self.task_digests)

    def get_output_versions(self) -> list[Version]:
        return [output.version for record in self.records for output in record.stage.outputs]

    def get_cached_versions(self) -> set[Version]:
        """Return the outputs that belong to the cache."""
        fills = self.cache_plan.fills if self.cache_plan else ()
        return {version for result in fills for version in result.versions}

    def get_kept_versions(self) -> list[Version]:
        return [version for versions in self.kept_outputs.values() for version in versions]

    def encode_uploads(self) -> dict[int, bytes]:
        return {version.serial: values.tobytes() for version, values in self.uploads.items()}

    def make_descriptor(self) -> Descriptor:
        stages = [record.stage for record in self.records]
        for index in range(self.finished_stage_count):
            if not (stage := stages[index]).is_upload:
                loop = replace(stage.loop, placement=stage.loop.placement.assign_blocks({}))
                stages[index] = replace(stage, loop=loop)
        return Descriptor(stages, [record.environment for record in self.records])


class Prediction(Struct, array_like=True):
    """An entry as the runahead fork expects it. Versions are named by serial."""

    ordinal: int
    load: Load
    descriptor: Descriptor
    uploads: dict[int, bytes] = field(default_factory=dict)


class Failure(Struct):
    """Why the reorder buffer was emptied, and the state that the program returns to."""

    entry: Entry | None
    """The oldest squashed launch."""
    cause: TaskFault | Exception
    table: dict[str, Value]
    has_printed: bool = False
    """Whether the text of a launch that is rolled back has been shown."""


class TimelineEvent(NamedTuple):
    """The life of one entry, in seconds of the monotonic clock."""

    origin: Origin | None
    launch_count: int
    task_count: int
    dispatch_time: float
    complete_time: float
    """0 if the entry never completed."""
    end_time: float
    outcome: str
    """committed, squashed or failed."""
    summary: LaunchSummary = LaunchSummary()
