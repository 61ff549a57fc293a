"""A node's records of one launch and of one block of one stage."""

from math import prod

from reorder.node.context import EpochContext
from reorder.node.transfer.resolver import BlockResolver, InputSet
from reorder.primitives.stage import Descriptor, Stage, encode_inline, make_decoder
from reorder.protocol.grid import get_region_shape
from reorder.protocol.messages import Dispatch, TaskKey
from reorder.protocol.version import BlockKey
from reorder.storage.interface import Buffer

_decode_descriptor = make_decoder(Descriptor)


class NodeLaunch:
    """This node's share of one Dispatch. A running task can outlive the epoch of context and resolver."""

    __slots__ = (
        "_stage_bytes",
        "command",
        "context",
        "descriptor",
        "limit",
        "open_count",
        "payloads",
        "resolver",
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
        self._stage_bytes: dict[int, bytes] = {}

    def get_stage_bytes(self, stage_index: int) -> bytes:
        if stage_index not in self._stage_bytes:
            self._stage_bytes[stage_index] = encode_inline(self.descriptor.stages[stage_index])
        return self._stage_bytes[stage_index]


class TaskProgress:
    """What the ticks have observed of one attempt of a task."""

    __slots__ = ("start_time", "tile", "tile_time")

    def __init__(self, now: float) -> None:
        self.start_time = self.tile_time = now
        self.tile = -1

    def record_tile(self, tile: int, now: float) -> None:
        if tile != self.tile:
            self.tile, self.tile_time = tile, now


class BlockTask(InputSet):
    __slots__ = (
        "block",
        "crash_count",
        "deadline",
        "input_buffers",
        "is_cancelled",
        "is_killed",
        "key",
        "launch",
        "output_buffers",
        "priority",
        "progress",
        "seconds",
        "slot",
        "stage",
    )
    progress: TaskProgress
    """Set when the task is issued."""

    def __init__(self, launch: NodeLaunch, stage_index: int, stage: Stage, block: int) -> None:
        super().__init__()
        self.launch = launch
        self.stage = stage
        self.block = block
        self.key: TaskKey = (launch.sequence, stage_index, stage.loop.get_first_tile(block))
        self.priority = self.key
        """key, or the tile in which an attempt stalled. No lower tile of this task fails."""
        self.input_buffers: list[Buffer] = []
        self.output_buffers: list[Buffer] = []
        self.slot: int | None = None
        self.seconds = 0.0
        self.crash_count = 0
        self.is_cancelled = False
        self.is_killed = False
        self.deadline: float | None = None
        """When a ready task may preempt another, or a cancelled one is killed."""

    def __lt__(self, other: "BlockTask") -> bool:
        return self.priority < other.priority

    @property
    def tile_count(self) -> int:
        return prod(get_region_shape(self.stage.loop.get_tile_ranges(self.block)))

    def get_output_keys(self) -> list[BlockKey]:
        return [(output.version.id, self.block) for output in self.stage.outputs]

    def allocate_outputs(self) -> None:
        """Raise StorageFullError if they do not fit. release_buffers frees those that did."""
        store = self.launch.context.store
        for output in self.stage.outputs:
            nbytes = output.version.get_region_nbytes(output.version.get_block_region(self.block))
            self.output_buffers.append(store.allocate(nbytes))

    def release_buffers(self) -> None:
        store = self.launch.context.store
        for buffers in (self.input_buffers, self.output_buffers):
            while buffers:
                store.release(buffers.pop())
