"""A slow block that runs as subtasks, which any executor of any node can take and which are reused singly."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.executor.messages import MAX_TASK_RESULT_BYTES, TaskResult, TaskStatus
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
from reorder.storage.interface import Buffer, Result

SUBTASK_GROWTH_FACTOR = 4
"""A subtask has at most this many times the tiles of the one before, since tiles differ in cost."""


class SplitBlock:
    """Subtasks are created on demand in order of rank, so that each is sized by the latest measurement.

    It owns the block's output buffers, because subtasks can outlive the task of the block. Jobs on worker
    threads copy and hash their bytes.
    """

    def __init__(self, task: BlockTask) -> None:
        self.task = task
        self.result = BlockResult(task.tile_count)
        self.buffers: list[Buffer] = []
        self.is_pending = np.ones(task.tile_count, bool)
        """By rank: no subtask or earlier run covers the tile."""
        self.open_subtasks: set[Subtask] = set()
        """Those that may still deliver a result."""
        self.jobs: dict[object, Callable[[], None]] = {}
        """For each job whose callback has not run: the function that blocks until its bytes are written."""
        self._max_subtask_size = self._max_result_count = task.tile_count
        self.output_bytes = 0
        """Of the text and the results of all runs."""

    @property
    def pending_count(self) -> int:
        return int(np.count_nonzero(self.is_pending))

    def get_next_tile(self) -> int:
        loop = self.task.stage.loop
        ranges = find_subtask_ranges(loop.get_tile_ranges(self.task.block), int(self.is_pending.argmax()), 1)
        return ravel_index([start for start, _ in ranges], get_chunk_counts(loop.tiles))

    def plan_subtask(self, cost: StageCost, queued_block_count: int = 0) -> Subtask:
        """Return the next subtask, which exists only once it is passed to open_subtask."""
        task, rank = self.task, int(self.is_pending.argmax())
        size = choose_subtask_size(task, cost, task.tile_count * (queued_block_count + 1) - rank)
        size = min(size, self._max_subtask_size, self._max_result_count)
        window = self.is_pending[rank : rank + size]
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

    def start_job(
        self,
        function: Callable[[list[memoryview]], Result],
        callback: Callable[[Result], None],
        sources: list[Buffer] | None = None,
    ) -> None:
        """Call function with the bytes of buffers and then of sources, whose pins the job takes over."""
        context, job_id, sources = self.task.launch.context, object(), sources or []

        def finish_job(result: Result) -> None:
            del self.jobs[job_id]
            context.release_buffers(sources)
            callback(result)

        self.jobs[job_id] = context.store.start_job(function, [*self.buffers, *sources], finish_job)

    def wait_for_jobs(self) -> None:
        """Block the event loop. It is for a cancelled block, whose tiles a replay may request at once."""
        for wait_for_job in self.jobs.values():
            wait_for_job()

    def add_run(self, task: Task, result: TaskResult, on_copied: Callable[[], None] = lambda: None) -> int:
        """Record the tiles that a subtask, or the task of the block itself, has run. Return their number.

        on_copied runs when a job has copied the outputs of a subtask into the block.
        """
        start = self._get_rank(task.key[2])
        stop = self._get_rank(result.tile) if result.status == TaskStatus.STOPPED else start + task.tile_count
        if stop == start:
            return 0
        if task is not self.task:
            sources, task.output_buffers = task.output_buffers, []
            self.start_job(partial(self._copy_subtask, task), lambda _: on_copied(), sources)
        if nbytes := sum(len(data) for _, data in result.outputs):
            self.output_bytes += nbytes
            self._max_result_count = max(1, MAX_TASK_RESULT_BYTES * (stop - start) // nbytes)
        self.is_pending[start:stop] = False
        self.result.add_run(range(start, stop), result)
        self.result.is_reusable[[self._get_rank(tile) for tile, _ in result.failures]] = False
        return stop - start

    def _copy_subtask(self, subtask: Task, memories: list[memoryview]) -> None:
        output_count = len(subtask.stage.outputs)
        for output, subtask_output, target, source in zip(
            self.task.stage.outputs,
            subtask.stage.outputs,
            _view_outputs(self.task, memories[:output_count]),
            _view_outputs(subtask, memories[output_count:]),
            strict=True,
        ):
            outer = output.version.get_block_region(self.task.block)
            inner = subtask_output.version.get_block_region(subtask.block)
            target[get_relative_slices(inner, outer)] = source

    def compute_digests(self, ranks: range | None, memories: list[memoryview]) -> tuple[int | None, int]:
        """A job. Return the digest of the tiles with ranks, if any, and that of the block."""
        tiles_digest = self.compute_tiles_digest(ranks, memories)
        return tiles_digest, compute_digest(self._get_output_values(memories), self.task.block)

    def compute_tiles_digest(self, ranks: range | None, memories: list[memoryview]) -> int | None:
        """A job."""
        if ranks is None:
            return None
        stage, block = self.task.stage, self.task.block
        tiles = []
        for rank in ranks:
            ranges = find_subtask_ranges(stage.loop.get_tile_ranges(block), rank, 1)
            for values, output in zip(self._get_output_values(memories), stage.outputs, strict=True):
                region = map_tile_ranges(stage.loop.tiles, ranges, output.axes, output.version.shape)
                slices = get_relative_slices(region, output.version.get_block_region(block))
                tiles.append(np.array(values[slices], order="C"))
        return compute_digest(tiles, block)

    def _get_output_values(self, memories: list[memoryview]) -> list[NDArray[Any]]:
        outputs = zip(_view_outputs(self.task, memories), self.task.stage.outputs, strict=True)
        return [array.view(output.version.dtype) for array, output in outputs]

    def _get_rank(self, tile: int) -> int:
        return get_tile_rank(self.task.stage.loop, self.task.block, tile)


def _view_outputs(task: Task, memories: list[memoryview]) -> list[NDArray[Any]]:
    """Return the output blocks of task, as opaque items."""
    return [
        np.ndarray(
            get_region_shape(output.version.get_block_region(task.block)),
            f"V{output.version.dtype.itemsize}",
            memory,
        )
        for output, memory in zip(task.stage.outputs, memories, strict=True)
    ]
