"""The kinds of task on a node. Only a task that is a whole block of this node's shards names blocks."""

from math import inf, prod

from reorder.node.scheduling.checks import ReuseCheck
from reorder.node.scheduling.launch import NodeLaunch
from reorder.node.scheduling.states import CANCELLED_STATES, TRANSITIONS, WAITING, TaskState
from reorder.node.transfer.resolver import InputSet
from reorder.primitives.planning import derive_stage
from reorder.primitives.stage import Loop, Stage
from reorder.protocol.bulk import BulkRead
from reorder.protocol.cluster import Member
from reorder.protocol.grid import Region, get_region_shape, has_long_axis
from reorder.protocol.grid_caches import cache_short_grids
from reorder.protocol.messages import TaskKey
from reorder.protocol.stealing import ExecutorCrash, WorkGrant
from reorder.protocol.version import BlockKey
from reorder.storage.interface import Buffer

DETACHED_SECONDS = 2.0
"""How long a task of an earlier epoch may run while no replay of its launch is open on this node."""


class Attempt:
    """One run of a task on an executor, and what the ticks have observed of it."""

    has_requested_keys = False
    is_splitting = False
    """The executor has been asked to stop after its tile, so that the other tiles run as subtasks."""
    is_killed = False
    exit_deadline = inf
    is_exit_overdue = False
    """It was killed, and is still in an uninterruptible system call."""
    tile = -1
    sample: tuple[float, int] | None = None
    """When the task was first seen past its first tile, and the rank of the tile that it was in."""
    replay: tuple[NodeLaunch, int] | None = None
    """While the task is DETACHED: the launch that replays it, and the index of its stage there."""
    replay_timeout = DETACHED_SECONDS
    waiting_task: "BlockTask | None" = None
    """The task of the replay that waits for this attempt."""

    def __init__(self, slot: int, now: float) -> None:
        self.slot = slot
        self.start_time = self.tile_time = now

    def record_tile(self, tile: int, now: float) -> None:
        if tile != self.tile:
            self.tile, self.tile_time = tile, now


class Task(InputSet):
    """One block of a stage. The class attributes are the initial values of what most tasks never change."""

    state = WAITING
    is_cancelled = False
    """Whether state is one of CANCELLED_STATES."""
    attempt: Attempt
    """The latest one. It is set when the task first becomes RUNNING."""
    deadline: float | None = None
    """When a READY task may preempt another, or a cancelled one is killed. Each transition clears it."""
    seconds = 0.0
    """Running time that has not been reported."""
    expected_seconds = 0.0
    scratch_bytes: int | None = None
    """The estimate of its temporaries."""
    crashed_members: tuple[Member, ...] = ()
    """Where an executor has ended during this task, in order."""
    crash: ExecutorCrash | None = None
    """The latest one, except that a SIGKILL, which can come from outside, does not replace another."""
    has_inputs = False
    has_own_stage = False
    """Its stage is neither one of its launch nor derived from one."""

    def __init__(self, launch: NodeLaunch, stage_index: int, stage: Stage, block: int) -> None:
        super().__init__()
        self.launch = launch
        self.stage = stage
        self.block = block
        first_tile, self.tile_count = _measure_block(stage.loop, block)
        self.key: TaskKey = (launch.sequence, stage_index, first_tile)
        self.priority = self.key
        """The least tile of this task that has not been run or handed to a subtask, and may still fail."""
        self.input_buffers: list[Buffer] = []
        self.output_buffers: list[Buffer] = []

    def __lt__(self, other: "Task") -> bool:
        return self.priority < other.priority

    def set_state(self, state: TaskState) -> None:
        if state not in TRANSITIONS[self.state]:
            raise RuntimeError(
                f"{type(self).__name__} with key={self.key} cannot go from {self.state.name} to {state.name}"
            )
        self.state, self.deadline, self.is_cancelled = state, None, state in CANCELLED_STATES

    @property
    def needs_frequent_ticks(self) -> bool:
        """Whether this running task may soon have to be stopped, killed, split or asked for its keys."""
        return self.is_cancelled or self.launch.limit is not None

    @property
    def has_user_effects(self) -> bool:
        """Unlike the staged output of a file writer, these effects show if the task is repeated."""
        return self.launch.command.side_effects and self.stage.per_tile

    def get_output_keys(self) -> list[BlockKey]:
        return [(output.version.id, self.block) for output in self.stage.outputs]

    def get_output_sizes(self) -> list[int]:
        versions = [output.version for output in self.stage.outputs]
        return [version.get_region_nbytes(version.get_block_region(self.block)) for version in versions]

    def allocate_outputs(self) -> None:
        """Raise StorageFullError if they do not fit. release_buffers frees those that did."""
        store = self.launch.context.store
        spare_bytes = self.launch.context.reserve_bytes if self.launch.command.is_refill else 0
        for nbytes in self.get_output_sizes()[len(self.output_buffers) :]:
            self.output_buffers.append(store.allocate(nbytes, spare_bytes))

    def allocate_only_output(self) -> Buffer:
        """Return the same buffer until release_buffers."""
        self.allocate_outputs()
        return self.output_buffers[0]

    def release_buffers(self) -> None:
        self.launch.context.release_buffers(self.input_buffers)
        self.launch.context.release_buffers(self.output_buffers)


class PrimaryTask(Task):
    """A whole block of a shard whose primary is this node."""

    reported_count = 0
    """Tiles that have been reported before the whole block."""
    reused_count = 0

    @property
    def shard(self) -> int:
        return self.stage.loop.placement.get_shard(self.block)


class AliasTask(PrimaryTask):
    """A block that a partial write does not touch. It gives the block of the base version a second name."""


class UploadTask(PrimaryTask):
    """A block whose bytes the driver sends."""

    read: BulkRead | None = None
    """The read in flight. The driver ends its lease once the launch is closed."""


class ReleaseTask(PrimaryTask):
    """Frees one block of Stage.released. Its operand exists only once every reader of that has finished."""


class LossCheckTask(PrimaryTask):
    """A block of a refill. It waits for the repair of the block, and a BlockTask follows if that fails."""


class BlockTask(PrimaryTask):
    """A block that executors compute, in one attempt or as subtasks."""

    overhead_seconds: float | None = None
    was_stopped = False
    check: ReuseCheck | None = None
    """Must be confirmed before the block is named."""

    @property
    def needs_frequent_ticks(self) -> bool:
        return self.stage.per_tile or not self.attempt.has_requested_keys or super().needs_frequent_ticks


class ChildTask(Task):
    """Work for parent, on the inputs of parent. Its cancellation cancels parent."""

    def __init__(self, parent: BlockTask, stage: Stage, block: int) -> None:
        super().__init__(parent.launch, parent.key[1], stage, block)
        self.parent = parent


class ProbeTask(ChildTask):
    """Computes only the input keys of parent, which decide what parent may reuse."""

    def __init__(self, parent: BlockTask) -> None:
        super().__init__(parent, parent.stage, parent.block)

    def allocate_outputs(self) -> None:
        """A probe has no outputs."""


class Subtask(ChildTask):
    """Some tiles of parent. Its stage is derived so that tile_ranges are one block."""

    def __init__(self, parent: BlockTask, tile_ranges: Region) -> None:
        super().__init__(parent, *derive_stage(parent.stage, tile_ranges))


class StolenTask(Task):
    """A Subtask, a crashed task or the backup of a task of another node. Its result goes back to peer."""

    def __init__(self, launch: NodeLaunch, peer: str, grant: WorkGrant) -> None:
        stage, tiles = launch.descriptor.stages[grant.stage_index], grant.tiles
        stage, block = (stage, tiles) if isinstance(tiles, int) else derive_stage(stage, tiles)
        super().__init__(launch, grant.stage_index, stage, block)
        self.is_whole_block = isinstance(tiles, int)
        self.peer = peer
        self.request_id = grant.request_id
        self.is_backup = grant.is_backup


class AbandonedTask(Task):
    """The running attempt of a task whose backup has won. It keeps the buffers until its executor stops."""

    def __init__(self, task: Task) -> None:
        super().__init__(task.launch, task.key[1], task.stage, task.block)
        self.attempt, self.scratch_bytes = task.attempt, task.scratch_bytes
        self.input_buffers, task.input_buffers = task.input_buffers, []
        self.output_buffers, task.output_buffers = task.output_buffers, []
        task.launch.resolver.share_inputs(self, task)


def create_primary_task(launch: NodeLaunch, stage_index: int, block: int) -> PrimaryTask:
    stage = launch.descriptor.stages[stage_index]
    if stage.base is not None and stage.is_block_shared(block):
        return AliasTask(launch, stage_index, stage, block)
    if launch.command.is_refill:
        return LossCheckTask(launch, stage_index, stage, block)
    if stage.released is not None:
        return ReleaseTask(launch, stage_index, stage, block)
    return (UploadTask if stage.is_upload else BlockTask)(launch, stage_index, stage, block)


def find_block_task(task: Task) -> BlockTask | None:
    """Return the task of the block of this node that task computes, wholly or in part."""
    if isinstance(task, ChildTask):
        return task.parent
    return task if isinstance(task, BlockTask) else None


@cache_short_grids(4096, lambda loop, _: has_long_axis(loop.tiles) or has_long_axis(loop.blocks))
def _measure_block(loop: Loop, block: int) -> tuple[int, int]:
    """Return the first tile of a block and its number of tiles. Consecutive launches often share a loop."""
    return loop.get_first_tile(block), prod(get_region_shape(loop.get_tile_ranges(block)))
