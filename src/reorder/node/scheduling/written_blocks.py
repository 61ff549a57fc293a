"""The node's part in keeping written objects and chunks. See driver/core/finished_writes.py."""

from collections import deque

from reorder.node.scheduling.task import PrimaryTask, Task
from reorder.node.transfer.serving import needs_lease
from reorder.protocol.messages import FinishedBlock, TaskSummary

RETENTION_SECONDS = 10.0
"""By then the driver has the report of a block, unless a node above this one in the tree has failed."""


class WrittenTask(PrimaryTask):
    """A block that a writer has finished in an earlier epoch. Later stages still wait for its markers."""

    def create_markers(self) -> None:
        """Name zeros as the outputs. This can raise StorageFullError."""
        store = self.launch.context.store
        if all(key in store for key in self.get_output_keys()):  # FinishedTasks.resume_launch has named them.
            return
        self.allocate_outputs()
        for key, buffer in zip(self.get_output_keys(), self.output_buffers, strict=True):
            if buffer.nbytes:
                store.get_memory(buffer)[:] = bytes(buffer.nbytes)
            self.launch.resolver.add_block(key, buffer)


class RecentBlocks:
    """The blocks of launches with writers whose reports the end of an epoch may have dropped."""

    def __init__(self) -> None:
        self._current: deque[tuple[float, FinishedBlock]] = deque()
        self.previous: list[FinishedBlock] = []
        """Of earlier epochs. The next Dispatch discards them."""
        self._now = 0.0

    def add_task(self, task: Task, summary: TaskSummary, outputs: list[tuple[str, str]]) -> None:
        launch = task.launch
        if not summary.digest:
            return
        if any(not isinstance(data, str) and needs_lease(len(data), False) for _, data in outputs):
            return
        block = FinishedBlock(launch.context.epoch, task.key, summary.digest, summary.properties, outputs)
        if launch.context.is_current:
            self._current.append((self._now, block))
        else:
            self.previous.append(block)

    def end_epoch(self) -> None:
        self.previous += [block for _, block in self._current]
        self._current.clear()

    def handle_tick(self, now: float) -> None:
        self._now = now
        while self._current and self._current[0][0] < now - RETENTION_SECONDS:
            self._current.popleft()
