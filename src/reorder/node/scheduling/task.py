"""A node's record of one block of one stage, and the interface to the executors that run it."""

from typing import Protocol

from reorder.executor.messages import TaskRequest
from reorder.node.transfer.fetch import Transfer
from reorder.primitives.stage import Descriptor, Stage, encode_inline
from reorder.protocol.messages import Dispatch, TaskKey
from reorder.protocol.version import BlockKey, Version
from reorder.storage.interface import Buffer


class Executors(Protocol):
    """Each started task ends in exactly one call of the scheduler's handle_result or handle_exit."""

    def start_task(self, slot: int, request: TaskRequest) -> None: ...

    def stop_task(self, slot: int) -> None:
        """Ask the task to skip its remaining tiles. Its result is then meaningless."""

    def kill_task(self, slot: int) -> None: ...

    def get_current_tile(self, slot: int) -> int:
        """Return the tile that the task is computing, or -1 if it has not begun."""


class NodeLaunch:
    """This node's share of one Dispatch."""

    __slots__ = (
        "_stage_bytes",
        "descriptor",
        "is_predicted",
        "limit",
        "open_count",
        "payloads",
        "sequence",
        "side_effects",
    )

    def __init__(
        self, command: Dispatch, descriptor: Descriptor, payloads: dict[bytes, bytes | None]
    ) -> None:
        self.sequence = command.sequence
        self.side_effects = command.side_effects
        self.is_predicted = command.is_predicted
        self.descriptor = descriptor
        self.payloads = payloads
        self.open_count = 1
        """Admitted tasks that have not ended, plus one until all tasks have been enumerated."""
        self.limit: TaskKey | None = None
        """Tasks that start after this key are cancelled."""
        self._stage_bytes: dict[int, bytes] = {}

    def get_stage_bytes(self, stage_index: int) -> bytes:
        if stage_index not in self._stage_bytes:
            self._stage_bytes[stage_index] = encode_inline(self.descriptor.stages[stage_index])
        return self._stage_bytes[stage_index]


class BlockTask:
    __slots__ = (
        "block",
        "crash_count",
        "deadline",
        "input_buffers",
        "is_cancelled",
        "is_killed",
        "key",
        "launch",
        "local_blocks",
        "output_buffers",
        "shard",
        "slot",
        "stage",
        "transfers",
        "waiting_count",
    )

    def __init__(self, launch: NodeLaunch, stage_index: int, shard: int, block: int) -> None:
        self.launch = launch
        self.stage: Stage = launch.descriptor.stages[stage_index]
        self.shard = shard
        self.block = block
        self.key: TaskKey = (launch.sequence, stage_index, self.stage.loop.get_first_tile(block))
        self.local_blocks: dict[BlockKey, Version] = {}
        self.transfers: list[Transfer] = []
        self.waiting_count = 0
        self.input_buffers: list[Buffer] = []
        self.output_buffers: list[Buffer] = []
        self.slot: int | None = None
        self.crash_count = 0
        self.is_cancelled = False
        self.is_killed = False
        self.deadline: float | None = None
        """When a ready task may preempt another, or a cancelled one is killed."""

    def __lt__(self, other: "BlockTask") -> bool:
        return self.key < other.key
