"""A slow block that runs as subtasks, which any executor of any node can take and which are reused singly."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.executor.messages import TaskResult, TaskStatus
from reorder.node.scheduling.costs import choose_subtask_size
from reorder.node.scheduling.launch import StageCost
from reorder.node.scheduling.results import BlockResult
from reorder.node.scheduling.subtasks import find_subtask_ranges, get_tile_rank
from reorder.node.scheduling.task import (
    BlockTask,
    Subtask,
    Task,
)
from reorder.primitives.digests import compute_digest
from reorder.primitives.stage import map_tile_ranges
from reorder.protocol.grid import (
    get_chunk_counts,
    get_region_shape,
    get_relative_slices,
    ravel_index,
)
from reorder.storage.interface import Buffer

SUBTASK_GROWTH_FACTOR = 4
"""A subtask has at most this many times the tiles of the one before, since tiles differ in cost."""


class SplitBlock:
    """Subtasks are created on demand in order of rank, so that each is sized by the latest measurement.

    It owns the block's output buffers, because subtasks can outlive the task of the block.
    """

    def __init__(self, task: BlockTask) -> None:
        self.task = task
        self.result = BlockResult(task.tile_count)
        self.buffers: list[Buffer] = []
        self.is_pending = np.ones(task.tile_count, bool)
        """By rank: no subtask or earlier run covers the tile."""
        self.open_subtasks: set[Subtask] = set()
        """Those that may still deliver a result."""
        self._max_subtask_size = task.tile_count

    @property
    def pending_count(self) -> int:
        return int(np.count_nonzero(self.is_pending))

    def get_next_tile(self) -> int:
        loop = self.task.stage.loop
        ranges = find_subtask_ranges(loop.get_tile_ranges(self.task.block), int(self.is_pending.argmax()), 1)
        return ravel_index([start for start, _ in ranges], get_chunk_counts(loop.tiles))

    def plan_subtask(self, cost: StageCost) -> Subtask:
        """Return the next subtask, which exists only once it is passed to open_subtask."""
        task, rank = self.task, int(self.is_pending.argmax())
        window = self.is_pending[rank : rank + min(choose_subtask_size(task, cost), self._max_subtask_size)]
        tile_count = len(window) if window.all() else int(window.argmin())
        ranges = find_subtask_ranges(task.stage.loop.get_tile_ranges(task.block), rank, tile_count)
        subtask = Subtask(task, ranges)
        subtask.expected_seconds = subtask.tile_count * cost.tile_seconds
        return subtask

    def open_subtask(self, subtask: Subtask) -> None:
        rank = self._get_rank(subtask.key[2])
        self.is_pending[rank : rank + subtask.tile_count] = False
        self.open_subtasks.add(subtask)
        self._max_subtask_size = SUBTASK_GROWTH_FACTOR * subtask.tile_count

    def add_run(self, task: Task, result: TaskResult) -> int:
        """Record the tiles that a subtask, or the task of the block itself, has run. Return their number."""
        start = self._get_rank(task.key[2])
        stop = self._get_rank(result.tile) if result.status == TaskStatus.STOPPED else start + task.tile_count
        if stop == start:
            return 0
        if task is not self.task:
            for output, subtask_output, target, source in zip(
                self.task.stage.outputs,
                task.stage.outputs,
                _view_outputs(self.task, self.buffers),
                _view_outputs(task, task.output_buffers),
                strict=True,
            ):
                outer = output.version.get_block_region(self.task.block)
                target[get_relative_slices(subtask_output.version.get_block_region(task.block), outer)] = (
                    source
                )
        self.is_pending[start:stop] = False
        self.result.add_run(range(start, stop), result)
        self.result.is_reusable[[self._get_rank(tile) for tile, _ in result.failures]] = False
        return stop - start

    def compute_digest(self) -> int:
        return compute_digest(self._get_output_values(), self.task.block)

    def compute_tiles_digest(self, ranks: range) -> int:
        stage, block = self.task.stage, self.task.block
        tiles = []
        for rank in ranks:
            ranges = find_subtask_ranges(stage.loop.get_tile_ranges(block), rank, 1)
            for values, output in zip(self._get_output_values(), stage.outputs, strict=True):
                region = map_tile_ranges(stage.loop.tiles, ranges, output.axes, output.version.shape)
                slices = get_relative_slices(region, output.version.get_block_region(block))
                tiles.append(np.array(values[slices], order="C"))
        return compute_digest(tiles, block)

    def _get_output_values(self) -> list[NDArray[Any]]:
        outputs = zip(_view_outputs(self.task, self.buffers), self.task.stage.outputs, strict=True)
        return [array.view(output.version.dtype) for array, output in outputs]

    def _get_rank(self, tile: int) -> int:
        return get_tile_rank(self.task.stage.loop, self.task.block, tile)


def _view_outputs(task: Task, buffers: list[Buffer]) -> list[NDArray[Any]]:
    """Return the output blocks of task, as opaque items."""
    get_memory = task.launch.context.store.get_memory
    return [
        np.ndarray(
            get_region_shape(output.version.get_block_region(task.block)),
            f"V{output.version.dtype.itemsize}",
            get_memory(buffer),
        )
        for output, buffer in zip(task.stage.outputs, buffers, strict=True)
    ]
