"""Limits the tasks that run at once by the memory that their temporaries need outside the arena."""

from collections.abc import Collection
from math import prod

from reorder.node.config import ARENA_FRACTION, HEAP_DIVISOR
from reorder.node.scheduling.task import (
    StolenTask,
    Subtask,
    Task,
)
from reorder.primitives.decoded_cache import get_cache_capacity
from reorder.primitives.expressions import Reads, collect_reads, has_source
from reorder.primitives.stage import Stage
from reorder.protocol.grid import get_region_shape
from reorder.storage.interface import Store

KERNEL_COPIES = 2
FILE_COPIES = 3
"""Temporaries as a multiple of a task's largest operand or output. A file's chunk is also held encoded."""


class ScratchBudget:
    """The share of memory_limit beside the arena, and half of the arena's pages that are not in memory.

    The other half is left for the blocks that arrive while the tasks run. One task may always run.
    """

    def __init__(self, arena_bytes: int, store: Store) -> None:
        self._store = store
        self._arena_bytes = arena_bytes
        cache_bytes = get_cache_capacity(arena_bytes // HEAP_DIVISOR)
        self._reserved_bytes = arena_bytes * (1 - ARENA_FRACTION) / ARENA_FRACTION - cache_bytes

    def can_start(self, task: Task, running: Collection[Task]) -> bool:
        if not running:
            return True
        excess_bytes = _get_scratch_bytes(task) + sum(map(_get_scratch_bytes, running)) - self._reserved_bytes
        return excess_bytes <= 0 or excess_bytes <= self._store.get_unbacked_bytes() / 2

    def prepare_lone_task(self, task: Task) -> None:
        """Take the memory that task needs beyond the share from the arena."""
        unbacked_bytes = self._store.get_unbacked_bytes()
        if unbacked_bytes < self._arena_bytes / 2:  # Otherwise a small launch would pay for the estimate.
            excess_bytes = int(_get_scratch_bytes(task) - self._reserved_bytes)
            if excess_bytes > unbacked_bytes:
                self._store.release_memory(excess_bytes)


def _get_scratch_bytes(task: Task) -> int:
    if isinstance(task, (Subtask, StolenTask)):
        return _estimate_scratch_bytes(task.stage, task.block, task.launch.command.side_effects)
    estimates, stage_index = task.launch.scratch_bytes, task.key[1]
    if stage_index not in estimates:
        # The first block is among the largest, because only the last one on each axis is ragged.
        estimates[stage_index] = _estimate_scratch_bytes(task.stage, 0, task.launch.command.side_effects)
    return estimates[stage_index]


def _estimate_scratch_bytes(stage: Stage, block: int, side_effects: bool) -> int:
    tile_ranges = stage.loop.get_tile_ranges(block)
    if stage.lazy_operands:
        tile_ranges = tuple((start, start + 1) for start, _ in tile_ranges)
    copy_count = FILE_COPIES if side_effects else KERNEL_COPIES if stage.kernel else 1
    sizes = [item.version.get_region_nbytes(item.version.get_block_region(block)) for item in stage.outputs]
    for operand in stage.operands:
        expression, region = operand.expression, operand.get_region(stage.loop, tile_ranges)
        nbytes = prod(get_region_shape(region)) * expression.dtype.itemsize
        if has_source(expression):
            copy_count = FILE_COPIES
        else:
            # A broadcast or a sliding window is a view of fewer bytes.
            reads: Reads = []
            collect_reads(expression, region, reads)
            nbytes = min(nbytes, sum(version.get_region_nbytes(part) for version, part in reads))
        sizes.append(nbytes)
    return copy_count * max(sizes, default=0)
