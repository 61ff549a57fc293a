"""Remembers which tasks have finished, so that the next epoch resumes a launch instead of repeating it.

Unlike the reuse of slow tasks, this compares no inputs: the driver states that they are unchanged.
"""

from collections.abc import Iterable
from typing import NamedTuple

from reorder.executor.messages import TaskResult
from reorder.node.scheduling.launch import NodeLaunch
from reorder.node.scheduling.task import BlockTask
from reorder.protocol.identifiers import VersionId
from reorder.protocol.messages import TaskSummary
from reorder.storage.interface import Store

MIN_RECORDED_SECONDS = 0.002
MAX_OUTPUT_BYTES = 1 << 12
"""Of the text and warnings of one task, which stay on the heap until its version is freed."""


class FinishedTask(NamedTuple):
    summary: TaskSummary
    outputs: list[tuple[str, str]]


class FinishedTasks:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._tasks: dict[VersionId, dict[int, FinishedTask]] = {}
        """By the id of the first output, and by block."""

    def add_task(self, task: BlockTask, result: TaskResult) -> None:
        if (
            task.seconds >= MIN_RECORDED_SECONDS
            and task.stage.outputs
            and (not result.outputs or sum([len(text) for _, text in result.outputs]) <= MAX_OUTPUT_BYTES)
        ):
            tasks = self._tasks.setdefault(task.stage.outputs[0].version.id, {})
            tasks[task.block] = FinishedTask(result.summary, result.outputs)

    def find_task(self, task: BlockTask) -> FinishedTask | None:
        """Return the record of a task whose outputs resume_launch has named."""
        if task.key[1] not in task.launch.command.resumed_ids:
            return None
        return self._tasks.get(task.stage.outputs[0].version.id, {}).get(task.block)

    def resume_launch(self, launch: NodeLaunch) -> None:
        """Give the finished blocks their new names at once, so that they survive a further epoch too."""
        for stage_index, old_ids in launch.command.resumed_ids.items():
            stage, old_tasks = launch.descriptor.stages[stage_index], self._tasks.pop(old_ids[0], {})
            new_ids = [output.version.id for output in stage.outputs]
            for block in launch.context.get_blocks(stage.loop.placement)[0]:
                if block in old_tasks and all((old_id, block) in self._store for old_id in old_ids):
                    for old_id, new_id in zip(old_ids, new_ids, strict=True):
                        launch.resolver.add_alias((new_id, block), (old_id, block))
                    self._tasks.setdefault(new_ids[0], {})[block] = old_tasks[block]
            for old_id in old_ids:
                self._store.discard_version(old_id)

    def forget_versions(self, version_ids: Iterable[VersionId]) -> None:
        for version_id in version_ids if self._tasks else ():
            self._tasks.pop(version_id, None)

    def begin_epoch(self) -> None:
        """Forget the versions that an earlier epoch has discarded without a Free."""
        self._tasks = {
            version_id: tasks
            for version_id, tasks in self._tasks.items()
            if any((version_id, block) in self._store for block in tasks)
        }
