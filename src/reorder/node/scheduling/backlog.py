"""The open launches of one epoch, and their expansion into block tasks in program order."""

from collections import deque
from collections.abc import Iterator, Sequence
from heapq import merge
from itertools import pairwise
from operator import itemgetter

from reorder.node.context import EpochContext
from reorder.node.scheduling.launch import NodeLaunch
from reorder.node.scheduling.task import (
    PrimaryTask,
    ReleaseTask,
    Task,
    create_primary_task,
)
from reorder.node.scheduling.written_blocks import WrittenTask
from reorder.primitives.stage import Stage
from reorder.protocol.identifiers import SequenceNumber
from reorder.protocol.messages import TaskKey


def _order_blocks(context: EpochContext, stages: Sequence[Stage]) -> Iterator[tuple[int, int]]:
    """Yield the stage index and the block of each task of this node.

    Release stages are interleaved with the stage that they follow, so that they free blocks while that runs,
    and so that few of their tasks wait at a time.
    """

    def iterate_blocks(index: int) -> Iterator[tuple[float, int, int]]:
        blocks = context.get_blocks(stages[index].loop.placement)[0]
        return ((rank / len(blocks), index, block) for rank, block in enumerate(blocks))

    starts = [index for index, stage in enumerate(stages) if stage.released is None]
    for start, stop in pairwise([*starts, len(stages)]):
        iterators = map(iterate_blocks, [*range(start + 1, stop), start])
        for _, index, block in merge(*iterators, key=itemgetter(0)):
            yield index, block


class LaunchBacklog:
    def __init__(self, context: EpochContext) -> None:
        self._context = context
        self.launches: dict[int, NodeLaunch] = {}
        self._last_sequence = 0
        self._queue: deque[tuple[NodeLaunch, Iterator[PrimaryTask]]] = deque()
        self._next_task: PrimaryTask | None = None

    def add_launch(self, launch: NodeLaunch) -> None:
        if launch.sequence <= self._last_sequence:
            raise RuntimeError(f"sequence={launch.sequence} does not follow {self._last_sequence}")
        self.launches[launch.sequence] = launch
        self._last_sequence = launch.sequence
        self._queue.append((launch, self._enumerate_tasks(launch)))
        self._share_backup_blocks(launch)

    def is_closed(self, sequence: SequenceNumber) -> bool:
        return sequence <= self._last_sequence and sequence not in self.launches

    def get_next_task(self) -> PrimaryTask | None:
        """Return the oldest task that has not been opened, or a ReleaseTask that waits for it."""
        while self._next_task is None and self._queue:
            launch, tasks = self._queue[0]
            self._next_task = next(tasks, None)
            if self._next_task is None:
                self._queue.popleft()
                self._close_launch(launch)
        return self._next_task

    def open_task(self, task: Task) -> None:
        """Keep the launch of task open until close_task."""
        task.launch.open_count += 1
        if task is self._next_task:
            self._next_task = None

    def close_task(self, task: Task) -> None:
        self._close_launch(task.launch)

    def limit_launches(self, key: TaskKey) -> None:
        """Open no task that starts after key."""
        if self._next_task is not None and self._next_task.key > key:
            self._next_task = None
        for launch in self.launches.values():
            if launch.sequence >= key[0]:
                launch.limit = min(launch.limit or key, key)
        while self._queue and (self._queue[-1][0].sequence, 0, 0) > key:
            self._close_launch(self._queue.pop()[0])

    def _close_launch(self, launch: NodeLaunch) -> None:
        launch.open_count -= 1
        if not launch.open_count:
            del self.launches[launch.sequence]
            self._context.tree.launches.finish_command(launch.sequence)

    def _enumerate_tasks(self, launch: NodeLaunch) -> Iterator[PrimaryTask]:
        skipped_blocks = launch.command.skipped_blocks
        for stage_index, block in _order_blocks(self._context, launch.descriptor.stages):
            stage, mask = launch.descriptor.stages[stage_index], skipped_blocks.get(stage_index)
            if not (mask and mask[block]):
                task = create_primary_task(launch, stage_index, block)
            elif stage.is_writer(launch.command.side_effects):
                task = WrittenTask(launch, stage_index, stage, block)
            else:
                continue
            if launch.limit is None or task.key <= launch.limit:
                yield task
            elif type(task) is not ReleaseTask:
                return

    def _share_backup_blocks(self, launch: NodeLaunch) -> None:
        """Give the untouched blocks of a partial write their new name here too, so no cut copies them."""
        context = self._context
        for stage in launch.descriptor.stages:
            if stage.base is None:
                continue
            for block in context.get_blocks(stage.loop.placement)[1]:
                if (stage.base.id, block) in context.store and stage.is_block_shared(block):
                    context.store.alias((stage.outputs[0].version.id, block), (stage.base.id, block))
