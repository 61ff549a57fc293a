"""Decides from measured times which tasks are worth a key, a split or a transfer.

See journal/decisions/reuse.md.
Each costs time in proportion to the task's bytes and tiles, so each applies only to a task that is slow per
byte and per tile. A fast task pays for none of them.
"""

from math import prod

from reorder.executor.messages import TaskResult, TaskStatus
from reorder.node.scheduling.launch import StageCost
from reorder.node.scheduling.states import RUNNING
from reorder.node.scheduling.subtasks import can_split_block, get_tile_rank
from reorder.node.scheduling.task import (
    BlockTask,
    Subtask,
)
from reorder.primitives.expressions import Source, collect_source_reads, iterate_leaves
from reorder.primitives.scratch_arrays import reads_scratch
from reorder.primitives.stage import Stage, group_reads
from reorder.protocol.grid import get_region_shape

MIN_KEYED_SECONDS = 0.1
MIN_SPLIT_SECONDS = 0.5
"""Of remaining work, for a split and for an offer to other nodes."""
EXTRA_SHARD_SPLIT_FRACTION = 0.2
"""Of MIN_SPLIT_SECONDS, for a queued block of a node with extra shards, whose peers will be idle."""
SAMPLE_SECONDS = 0.1
"""For how long the tiles after the first are timed before a split."""
FIRST_TILE_SECONDS = 1.0
"""A task that is still in its first tile after this time is split without a sample."""
SUBTASK_SECONDS = 0.1
SUBTASK_SECONDS_PER_EXECUTOR = 0.004
"""The node takes up to 1 ms per subtask, and serves all its executors on one thread.

See journal/measurements/full-size-counts.md.
"""
SETUP_FACTOR = 4
"""A subtask takes at least this many times as long as it may need to reach its first tile."""
SECONDS_PER_BYTE = 1e-8
"""One transfer between hosts, or about 20 times a hash and a copy."""
SECONDS_PER_KEY = 3e-4
"""About 10 times what the input key of a tile takes."""
MIN_SCRATCH_READ_RATIO = 8
"""A built-in block may run on a peer if it reads this many times more from scratch than that would move."""


def count_moved_bytes(stage: Stage, block: int) -> int:
    """Return the bytes of the stored inputs and of the outputs of a block."""
    parts = [*group_reads(stage.get_block_reads(block)).values()]
    parts += [(output.version, output.version.get_block_region(block)) for output in stage.outputs]
    return sum(version.get_region_nbytes(region) for version, region in parts)


def _is_scratch_reduction(task: BlockTask) -> bool:
    """Return whether nearly all bytes of task come from scratch, which every node reads at the same cost."""
    stage, tile_ranges = task.stage, task.stage.loop.get_tile_ranges(task.block)
    read_bytes = sum(
        prod(get_region_shape(region)) * source.dtype.itemsize
        for item in stage.operands
        if reads_scratch(item.expression)
        for source, region in collect_source_reads(item.expression, item.get_region(stage.loop, tile_ranges))
    )
    return read_bytes > 0 and read_bytes >= MIN_SCRATCH_READ_RATIO * count_moved_bytes(stage, task.block)


def get_overhead_seconds(task: BlockTask) -> float:
    """Return the running time below which keys or subtasks would slow task noticeably."""
    if task.overhead_seconds is None:
        key_seconds = task.tile_count * SECONDS_PER_KEY if task.stage.per_tile else 0
        task.overhead_seconds = count_moved_bytes(task.stage, task.block) * SECONDS_PER_BYTE + key_seconds
    return task.overhead_seconds


def needs_keys(task: BlockTask, now: float) -> bool:
    seconds = now - task.attempt.start_time
    return seconds >= MIN_KEYED_SECONDS and seconds >= get_overhead_seconds(task)


def get_min_split_seconds(task: BlockTask) -> float:
    is_extra = task.launch.context.has_extra_shards and task.state is not RUNNING
    return MIN_SPLIT_SECONDS * (EXTRA_SHARD_SPLIT_FRACTION if is_extra else 1)


def exceeds_split_seconds(task: BlockTask, cost: StageCost, tile_count: int) -> bool:
    """Return whether the last tile_count tiles of task should run as subtasks."""
    seconds = tile_count * cost.tile_seconds
    return (
        tile_count > 1
        and seconds >= max(get_min_split_seconds(task), 2 * SETUP_FACTOR * cost.setup_seconds)
        and can_split_block(task.stage, task.tile_count)
        and seconds >= get_overhead_seconds(task)
    )


def needs_split(task: BlockTask, now: float) -> bool:
    """Return whether a running block should stop after its current tile. Call this on each tick."""
    attempt = task.attempt
    if not task.stage.per_tile or task.tile_count == 1 or attempt.tile < 0:
        return False
    rank = get_tile_rank(task.stage.loop, task.block, attempt.tile)
    if not rank:
        is_due = now - attempt.start_time >= FIRST_TILE_SECONDS and not task.was_stopped
        is_due = is_due and not _has_repeated_setup(task)
    else:
        attempt.sample = attempt.sample or (now, rank)
        is_due = now - attempt.sample[0] >= SAMPLE_SECONDS
    return is_due and exceeds_split_seconds(
        task, _estimate_cost(task, rank + 1, now), task.tile_count - rank - 1
    )


def record_block_cost(task: BlockTask, result: TaskResult, now: float) -> None:
    """Let the other blocks of the stage know what the tiles of a slow block have taken."""
    is_stopped = result.status == TaskStatus.STOPPED
    tile_count = get_tile_rank(task.stage.loop, task.block, result.tile) if is_stopped else task.tile_count
    if tile_count and (task.stage.per_tile or _is_scratch_reduction(task)):
        task.launch.costs[task.key[1]] = _estimate_cost(task, tile_count, now)


def record_fast_block_cost(task: BlockTask) -> None:
    """Correct the estimate of a stage, which one slow block has set, by a block that needed no keys."""
    if (cost := task.launch.costs.get(task.key[1])) is not None:
        task.launch.costs[task.key[1]] = StageCost(
            task.seconds / task.tile_count, min(cost.setup_seconds, task.seconds / 2)
        )


def record_subtask_cost(subtask: Subtask) -> None:
    setup_seconds = subtask.launch.costs[subtask.key[1]].setup_seconds
    # The first task's setup included imports. A short subtask proves that a later one needs less.
    setup_seconds = min(setup_seconds, subtask.seconds / 2)
    subtask.launch.costs[subtask.key[1]] = StageCost(
        (subtask.seconds - setup_seconds) / subtask.tile_count, setup_seconds
    )


def _estimate_cost(task: BlockTask, tile_count: int, now: float) -> StageCost:
    """Return the cost that an attempt implies if its first tile_count tiles have just finished."""
    seconds = now - task.attempt.start_time
    sample_time, rank = task.attempt.sample or (now, tile_count)
    tile_seconds = (now - sample_time) / (tile_count - rank) if tile_count > rank else seconds / tile_count
    setup_seconds = max(0.0, seconds - tile_count * tile_seconds) if _has_repeated_setup(task) else 0.0
    return StageCost(tile_seconds, setup_seconds)


def choose_subtask_size(task: BlockTask, cost: StageCost, queued_tile_count: int = 0) -> int:
    """Return a number of tiles. Every subtask may evaluate an operand that all tiles of the block share.

    Subtasks shrink with queued_tile_count, the node's remaining work, so that the executors finish together.
    """
    executor_count = task.launch.context.member.executor_count
    share_seconds = queued_tile_count * cost.tile_seconds / executor_count
    seconds = max(
        SUBTASK_SECONDS,
        min(SUBTASK_SECONDS_PER_EXECUTOR * executor_count, share_seconds / 2),
        SETUP_FACTOR * cost.setup_seconds,
        get_overhead_seconds(task) / SETUP_FACTOR,
    )
    return max(1, int(min(task.tile_count, seconds / max(cost.tile_seconds, 1e-9))))


def exceeds_transfer_seconds(task: BlockTask | Subtask, cost: StageCost) -> bool:
    """Return whether task runs for longer than its transfer to another node takes."""
    nbytes = count_moved_bytes(task.stage, task.block) + len(task.launch.command.descriptor)
    return task.tile_count * cost.tile_seconds >= max(
        nbytes * SECONDS_PER_BYTE, SUBTASK_SECONDS / SETUP_FACTOR
    )


def _has_repeated_setup(task: BlockTask) -> bool:
    """Return whether each subtask may read a file or unpickle a large object, not just import a module."""
    if task.launch.command.side_effects:
        return False  # A task that is killed repeats the effects of its finished tiles, so it stays short.
    leaves = (leaf for operand in task.stage.operands for leaf in iterate_leaves(operand.expression))
    return bool(task.launch.payloads) or any(type(leaf) is Source for leaf in leaves)
