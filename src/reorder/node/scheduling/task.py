"""A node's records of one launch and of one block of one stage."""

from functools import lru_cache
from math import prod
from typing import NamedTuple

from reorder.node.context import EpochContext
from reorder.node.transfer.resolver import BlockResolver, InputSet
from reorder.primitives.input_keys import compute_signature
from reorder.primitives.stage import Descriptor, Loop, Stage, encode_inline, make_decoder
from reorder.protocol.grid import get_region_shape
from reorder.protocol.identifiers import RequestId
from reorder.protocol.messages import Dispatch, TaskKey
from reorder.protocol.version import BlockKey
from reorder.storage.interface import Buffer

_decode_descriptor = make_decoder(Descriptor)


class StageCost(NamedTuple):
    tile_seconds: float
    setup_seconds: float
    """What each task may need before its first tile."""


class Grant(NamedTuple):
    """Where the result of a stolen piece goes."""

    peer: str
    request_id: RequestId


class NodeLaunch:
    """This node's share of one Dispatch. A running task can outlive the epoch of context and resolver."""

    __slots__ = (
        "_signatures",
        "_stage_bytes",
        "command",
        "context",
        "costs",
        "descriptor",
        "limit",
        "open_count",
        "payloads",
        "resolver",
        "scratch_bytes",
        "sequence",
    )

    def __init__(
        self, command: Dispatch, payloads: dict[bytes, bytes], context: EpochContext, resolver: BlockResolver
    ) -> None:
        self.command = command
        self.sequence = command.sequence
        self.descriptor: Descriptor = _decode_descriptor(command.descriptor)
        self.payloads: dict[bytes, bytes | None] = {digest: payloads[digest] for digest in command.digests}
        self.context = context
        self.resolver = resolver
        self.open_count = 1
        """Admitted tasks that have not ended, plus one until all tasks have been enumerated."""
        self.limit: TaskKey | None = None
        """Tasks that start after this key are cancelled."""
        self.costs: dict[int, StageCost] = {}
        """By stage index: the latest measurement of a per-tile stage that has proved slow."""
        self.scratch_bytes: dict[int, int] = {}
        self._stage_bytes: dict[int, bytes] = {}
        self._signatures: dict[int, bytes] = {}

    def get_signature(self, stage_index: int) -> bytes:
        if stage_index not in self._signatures:
            stage, environment = (
                self.descriptor.stages[stage_index],
                self.descriptor.environments[stage_index],
            )
            self._signatures[stage_index] = compute_signature(stage, environment)
        return self._signatures[stage_index]

    def get_stage_bytes(self, stage_index: int) -> bytes:
        if stage_index not in self._stage_bytes:
            self._stage_bytes[stage_index] = encode_inline(self.descriptor.stages[stage_index])
        return self._stage_bytes[stage_index]


class TaskProgress:
    """What the ticks have observed of one attempt of a task."""

    __slots__ = ("has_requested_keys", "is_stopping", "sample", "start_time", "tile", "tile_time")

    def __init__(self, now: float) -> None:
        self.start_time = self.tile_time = now
        self.tile = -1
        self.sample: tuple[float, int] | None = None
        """When the task was first seen past its first tile, and the rank of the tile that it was in."""
        self.has_requested_keys = self.is_stopping = False

    def record_tile(self, tile: int, now: float) -> None:
        if tile != self.tile:
            self.tile, self.tile_time = tile, now


class BlockTask(InputSet):
    """A block, or a piece of one. A piece's stage is derived so that the piece is one of its blocks.

    The class attributes are the initial values of what most tasks never change.
    """

    progress: TaskProgress
    """Set when the task is issued."""
    slot: int | None = None
    seconds = 0.0
    """Running time that has not been reported."""
    crash_count = 0
    is_cancelled = False
    is_killed = False
    deadline: float | None = None
    """When a ready task may preempt another, or a cancelled one is killed."""
    overhead_seconds: float | None = None
    expected_seconds = 0.0
    is_probe = False
    """The next attempt only computes the input keys."""
    was_stopped = False
    reported_count = 0
    """Tiles that have been reported before the whole block."""
    reused_count = 0
    parent: "BlockTask | None" = None
    """For a piece on its primary: the task of its block."""
    grant: Grant | None = None
    is_detached = False
    """Cancelled by the end of its epoch, but still running so that the replay can adopt its result."""
    replay: "tuple[NodeLaunch, int] | None" = None
    """For a detached task: the launch that replays it, and the index of its stage there."""
    claimant: "BlockTask | None" = None
    """The task of the replay that waits for this detached one."""

    def __init__(self, launch: NodeLaunch, stage_index: int, stage: Stage, block: int) -> None:
        super().__init__()
        self.launch = launch
        self.stage = stage
        self.block = block
        self.is_piece = stage is not launch.descriptor.stages[stage_index]
        first_tile, self.tile_count = _measure_block(stage.loop, block)
        self.key: TaskKey = (launch.sequence, stage_index, first_tile)
        self.priority = self.key
        """The least tile of this task that has not been run or handed to a piece, and may therefore fail."""
        self.input_buffers: list[Buffer] = []
        self.output_buffers: list[Buffer] = []

    def __lt__(self, other: "BlockTask") -> bool:
        return self.priority < other.priority

    @property
    def shard(self) -> int:
        """Meaningless for a piece, whose derived stage has another placement."""
        return self.stage.loop.placement.get_shard(self.block)

    @property
    def needs_frequent_ticks(self) -> bool:
        """Whether this running task may soon have to be stopped, killed, split or asked for its keys."""
        if self.is_cancelled or self.launch.limit is not None:
            return True
        return not self.is_piece and (self.stage.per_tile or not self.progress.has_requested_keys)

    def get_output_keys(self) -> list[BlockKey]:
        return [(output.version.id, self.block) for output in self.stage.outputs]

    def allocate_outputs(self) -> None:
        """Raise StorageFullError if they do not fit. release_buffers frees those that did."""
        store = self.launch.context.store
        for output in self.stage.outputs:
            nbytes = output.version.get_region_nbytes(output.version.get_block_region(self.block))
            self.output_buffers.append(store.allocate(nbytes))

    def release_buffers(self) -> None:
        self.launch.context.release_buffers(self.input_buffers)
        self.launch.context.release_buffers(self.output_buffers)


@lru_cache(maxsize=4096)
def _measure_block(loop: Loop, block: int) -> tuple[int, int]:
    """Return the first tile of a block and its number of tiles. Consecutive launches often share a loop."""
    return loop.get_first_tile(block), prod(get_region_shape(loop.get_tile_ranges(block)))
