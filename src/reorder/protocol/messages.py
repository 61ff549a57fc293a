"""Messages between the driver and the nodes. Each belongs to one epoch and is ignored in a later one.

Commands travel down the retire tree and reports travel up. An epoch never reuses a sequence number, not even
after a squash, so a report about squashed work cannot be mistaken for one about its replacement.
"""

import re
from enum import IntEnum, IntFlag
from typing import Any, TypeVar

from msgspec import Struct, field

from reorder.protocol.grid import Region, get_region_shape
from reorder.protocol.identifiers import NO_SEQUENCE, Epoch, RequestId, SequenceNumber, VersionId
from reorder.protocol.version import BlockKey, Version

TaskKey = tuple[SequenceNumber, int, int]
"""(sequence, stage, linear tile index): the total order in which faults count as earlier."""
FIRST_TASK_KEY: TaskKey = (NO_SEQUENCE, 0, 0)
"""Precedes every task."""

DIGEST_MODULUS = 1 << 64
LOG_CHANNEL = "log"
"""Each line has the attributes of a logging.LogRecord as JSON."""
STREAM_CHANNELS = ("stdout", "stderr", LOG_CHANNEL)
RESULT_CHANNEL = "result"


class Location(Struct, frozen=True, array_like=True, gc=False):
    """Bytes that any process in the owner's memory domain can map."""

    path: str
    offset: int
    nbytes: int
    token: int
    """Identity of an arena, or checksum of a segment."""
    is_segment: bool = False
    overflow_checksum: int | None = None
    """Of a finished block in an overflow arena, which is a file and so needs verification like a segment."""
    has_page_checksums: bool = False
    """The file has them after the block, so a reader can verify the part that it reads."""


class FaultKind(IntEnum):
    EXCEPTION = 0
    """The task raised; detail is the serialized exception."""
    EXTERNAL_EFFECT = 1
    """The task was stopped before an external effect."""
    EXECUTOR_CRASH = 2
    STORAGE_FULL = 3
    DATA_LOST = 4
    PREMATURE_READ = 5
    """A predicted task read a file. Its launch has to run again once the real program reaches it."""
    STALE_RESULT = 6
    """A tile that a retry would have reused gave other values. The launch has to run again without reuse."""
    DIGEST_MISMATCH = 7
    """A task of a restricted replay gave other values than in its first run."""


def describe_lost_key(key: BlockKey) -> str:
    return f"no member holds block {key[1]} of version {key[0]}"


LOST_KEY_PATTERN = re.compile(r"no member holds block (\d+) of version (\d+)")
"""Finds the result of describe_lost_key in the detail of a fault with FaultKind.DATA_LOST."""


class TaskFault(Struct, frozen=True, array_like=True):
    key: TaskKey
    kind: FaultKind
    detail: bytes
    full_detail: bytes = b""
    """The exception with the large values that detail omits. Watermark.record_fault removes and keeps it."""
    is_abridged: bool = False
    """The node sends the fault again with its full_detail once a Squash has this key."""


class TaskOutput(Struct, frozen=True, array_like=True):
    """Text, a warning or a result from a task, held back until its launch is observable."""

    key: TaskKey
    channel: str
    """One of STREAM_CHANNELS, RESULT_CHANNEL, PIN_CHANNEL, or the qualified name of a warning category."""
    text: Any
    """A str, or on RESULT_CHANNEL and PIN_CHANNEL a buffer. msgspec cannot decode a union of the two."""


class ResultLease(Struct, frozen=True, array_like=True):
    """Replaces a large TaskOutput on RESULT_CHANNEL. The driver reads it, and then sends ReleaseBuffers."""

    epoch: Epoch
    key: TaskKey
    address: str
    request_id: RequestId
    location: Location
    access_key: bytes


class InterruptedTile(Struct, frozen=True, array_like=True):
    """A tile that was running when its whole launch was squashed."""

    key: TaskKey
    seconds: float
    stack: str
    """Innermost call first."""


class TaskProperties(IntFlag):
    """What an executor detected about a task. A launch with any of these commits before it is observed."""

    NONE = 0
    READS_FILES = 1
    """The task read a file that is not a fingerprinted source. Its launch commits before it returns."""
    IRREPRODUCIBLE = 2


class PhaseTimes(Struct, frozen=True, array_like=True, gc=False):
    """Seconds of executors, by what they did. docs/guide/dashboard.md defines the phases."""

    reading: float = 0.0
    importing: float = 0.0
    computing: float = 0.0
    transfer: float = 0.0

    @property
    def total(self) -> float:
        return self.reading + self.importing + self.computing + self.transfer

    def __add__(self, other: "PhaseTimes") -> "PhaseTimes":
        return PhaseTimes(
            self.reading + other.reading,
            self.importing + other.importing,
            self.computing + other.computing,
            self.transfer + other.transfer,
        )

    def __truediv__(self, count: int) -> "PhaseTimes":
        return PhaseTimes(
            self.reading / count, self.importing / count, self.computing / count, self.transfer / count
        )


class TaskSummary(Struct, frozen=True, array_like=True, gc=False):
    """The result of one finished block task."""

    digest: int = 0
    """The sum modulo DIGEST_MODULUS of the hashes of the output blocks. It does not depend on version ids."""
    properties: TaskProperties = TaskProperties.NONE
    executor_seconds: float = 0.0
    """Unlike the time that its node measures, this excludes the waits of both processes for a core."""
    times: PhaseTimes = PhaseTimes()
    """Their total is executor_seconds."""


_Addend = TypeVar("_Addend", int, PhaseTimes)


class LaunchSummary(Struct, frozen=True, array_like=True, gc=False):
    """The combination of the summaries of any number of tasks of one dispatch, in any order."""

    digest: int = 0
    properties: TaskProperties = TaskProperties.NONE
    tile_count: int = 0
    block_count: int = 0
    total_seconds: float = 0.0
    slowest_block: tuple[float, int, int] = (0.0, 0, 0)
    """(seconds, stage, first tile)."""
    reused_tile_count: int = 0
    member_tile_counts: dict[int, int] | None = None
    """The tiles of slow and of reused tasks, by the index of their primary."""
    executor_seconds: float = 0.0
    """The sum of TaskSummary.executor_seconds, with the node's time for a task that has none."""
    call_count: int = 0
    """The part of tile_count that belongs to per-tile stages."""
    stage_times: dict[int, PhaseTimes] | None = None
    """By stage index. See tree.MIN_REPORTED_SECONDS."""
    reused_call_count: int = 0
    """The part of reused_tile_count that belongs to per-tile stages."""

    def combine(self, other: "LaunchSummary") -> "LaunchSummary":
        return LaunchSummary(
            (self.digest + other.digest) % DIGEST_MODULUS,
            self.properties | other.properties if other.properties else self.properties,
            self.tile_count + other.tile_count,
            self.block_count + other.block_count,
            self.total_seconds + other.total_seconds,
            max(self.slowest_block, other.slowest_block),
            self.reused_tile_count + other.reused_tile_count,
            other.member_tile_counts
            if self.member_tile_counts is None
            else _add_by_key(self.member_tile_counts, other.member_tile_counts),
            self.executor_seconds + other.executor_seconds,
            self.call_count + other.call_count,
            other.stage_times
            if self.stage_times is None
            else _add_by_key(self.stage_times, other.stage_times),
            self.reused_call_count + other.reused_call_count,
        )


def _add_by_key(first: dict[int, _Addend], second: dict[int, _Addend] | None) -> dict[int, _Addend]:
    if not second:
        return first
    return first | {key: first[key] + value if key in first else value for key, value in second.items()}


class Message(Struct, tag=True, array_like=True):
    epoch: Epoch


class Command(Message):
    targets: list[int] | None
    """Sorted indices of the members that need the command; None means all."""
    fan_out: int


class Dispatch(Command):
    sequence: SequenceNumber
    descriptor: bytes
    """An encoded primitives.stage.Descriptor."""
    digests: list[bytes]
    """The large payloads that the descriptor refers to."""
    side_effects: bool
    is_predicted: bool
    has_returned: bool = False
    """The launching call has returned, so a user's function may no longer read a file."""
    runs_to_end: bool = False
    """An exception stops only its own tile, and is reported in Report.tile_faults instead of as a fault."""
    can_reuse: bool = True
    """If false, the nodes discard the results that they have kept for these stages."""
    expected_digests: dict[int, dict[int, int]] = field(default_factory=dict)
    """By stage and block. The outputs have had their keys before, and get them only with this digest."""
    resumed_ids: dict[int, list[VersionId]] = field(default_factory=dict)
    """By stage: the outputs of a dispatch in an earlier epoch. Their finished blocks move to the new ids."""
    is_refill: bool = False
    """The outputs have committed, and only the blocks that no member has are computed."""
    skipped_blocks: dict[int, bytes] = field(default_factory=dict)
    """By stage: one byte per block, which is 1 if what the block writes or feeds has been written."""


class DefinePayloads(Command):
    payloads: dict[bytes, bytes]
    replace: bool
    """Forget all earlier payloads first."""


class Squash(Command):
    """Cancel every task that starts after key, among the launches received so far."""

    key: TaskKey
    first_discarded_sequence: int = 0
    """Older launches have retired and are not undone, so what they left in an executor stays valid."""


class StopEffects(Command):
    """Stop the squashed tasks with effects and those of earlier epochs, and report once they have ended."""

    sequence: SequenceNumber
    stops_tasks: bool = True
    """If False, they run on. The report then only confirms that the earlier commands have arrived."""


class Replicate(Command):
    """Make every holder have its blocks of these complete versions."""

    sequence: SequenceNumber
    versions: list[Version]
    durable: bool
    is_background: bool = False
    """Nothing waits for the copies, so they yield to all other transfers."""


class CancelReplication(Command):
    """End every Replicate so far without an answer. Blocks that have been copied stay until their Free."""


class RetryRepairs(Command):
    """A refill has ended, so the primaries may have the blocks that were lost."""


class Free(Command):
    version_ids: list[VersionId]


class ListBlocks(Command):
    """Discard the uncommitted blocks of earlier epochs except those of versions, and report a listing."""

    sequence: SequenceNumber
    versions: list[Version]


class KeepBlocks(Command):
    """Of the uncommitted blocks of earlier epochs, each member keeps those of versions in its shards."""

    versions: list[Version]


class FinishedBlock(Struct, array_like=True):
    """What a node has reported, or would have, of a task of an earlier epoch."""

    epoch: Epoch
    key: TaskKey
    digest: int
    properties: TaskProperties
    outputs: list[tuple[str, Any]]


class BlockListing(Struct, array_like=True):
    member_index: int
    missing: dict[int, list[int]]
    """By version id: the nonempty blocks whose primary the member is, and that it lacks."""
    copies: dict[int, set[int]]
    """By version id: the blocks that the member has, and whose primary it is not."""
    finished: list[FinishedBlock] = field(default_factory=list)
    """The latest blocks of launches with writers."""


class Report(Message):
    """State of a subtree. All work that it received up to each watermark is complete or squashed."""

    launch_watermark: SequenceNumber
    replica_watermark: SequenceNumber
    fault: TaskFault | None
    """Present if it is lower than every fault that the subtree reported before."""
    replica_fault: TaskFault | None
    outputs: list[TaskOutput]
    summaries: dict[SequenceNumber, LaunchSummary] = field(default_factory=dict)
    """By sequence number, for the tasks that finished since the previous report."""
    statistics: dict[str, int] = field(default_factory=dict)
    """Increments since the previous report."""
    tile_faults: list[TaskFault] = field(default_factory=list)
    """Of launches that run to their end, since the previous report."""
    interrupted_tile: InterruptedTile | None = None
    """Present if it ran longer than every other that the subtree reported since the last Squash."""
    task_digests: dict[SequenceNumber, bytearray] = field(default_factory=dict)
    """Records of tree.TASK_DIGEST_DTYPE, for the same tasks as summaries."""
    listings: list[BlockListing] = field(default_factory=list)
    result_leases: list[ResultLease] = field(default_factory=list)
    barrier_watermark: SequenceNumber = NO_SEQUENCE
    """Of the StopEffects commands."""


class Pull(Message):
    """Request part of a block. The primary answers once the block exists."""

    request_id: RequestId
    key: BlockKey
    block_shape: tuple[int, ...]
    itemsize: int
    region: Region
    """Relative to the block."""
    shares_memory: bool = False
    """The reader can map the owner's arenas."""
    is_repair: bool = False
    """Answer at once, with Missing if the block is absent."""
    is_copy: bool = False
    """The reader is going to store the block."""
    is_retry: bool = False
    """A read of the part has failed, so the owner looks for corruption."""


class SharedBlock(Message):
    """Precedes the answer to a Pull with is_copy, if the owner has other names for the buffer of key."""

    key: BlockKey
    aliases: list[BlockKey]
    """The oldest of those names."""


class InlinePart(Message):
    """The answer for a small part."""

    request_id: RequestId
    data: bytes


class Lease(Message):
    """The whole block stays at location until Release or the end of the epoch."""

    request_id: RequestId
    location: Location
    access_key: bytes = b""
    """For a BulkRead. It is empty if the reader shares the owner's memory."""


class Missing(Message):
    request_id: RequestId


class Release(Message):
    """End a lease, or withdraw a Pull."""

    request_id: RequestId
    is_corrupt: bool = False
    """The leased segment failed its checksum."""


DataMessage = (
    Dispatch
    | DefinePayloads
    | Squash
    | StopEffects
    | Replicate
    | CancelReplication
    | RetryRepairs
    | Free
    | ListBlocks
    | KeepBlocks
    | Report
    | Pull
    | SharedBlock
    | InlinePart
    | Lease
    | Missing
    | Release
)


def make_pull(epoch: Epoch, request_id: RequestId, version: Version, block: int, region: Region) -> Pull:
    """Return a plain request for the bytes of region, which is given in coordinates of the version."""
    outer = version.get_block_region(block)
    relative = tuple([(a[0] - b[0], a[1] - b[0]) for a, b in zip(region, outer, strict=True)])
    return Pull(
        epoch, request_id, (version.id, block), get_region_shape(outer), version.dtype.itemsize, relative
    )
