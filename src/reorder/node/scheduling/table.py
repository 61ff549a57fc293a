"""The open tasks of a node, and the ways in which each can end."""

from collections import deque
from collections.abc import Container
from functools import partial

from reorder.executor.messages import TaskResult, TaskStatus
from reorder.node.context import EpochContext
from reorder.node.scheduling.actions import Action, RequestKeys, StopTask
from reorder.node.scheduling.backlog import LaunchBacklog
from reorder.node.scheduling.finished import FinishedTasks
from reorder.node.scheduling.issue import IssueQueue
from reorder.node.scheduling.leased_results import OutputReporter
from reorder.node.scheduling.outcomes import has_finished_tiles
from reorder.node.scheduling.results import BlockResult
from reorder.node.scheduling.reuse import MAX_KEPT_OUTPUT_BYTES, KeptResults, can_reuse_task
from reorder.node.scheduling.splitting import SplitBlock
from reorder.node.scheduling.states import (
    CANCELLED,
    DETACHED,
    FINISHED,
    RUNNING,
    STOPPING,
    WAITING,
    TaskState,
)
from reorder.node.scheduling.task import (
    AbandonedTask,
    BlockTask,
    ChildTask,
    PrimaryTask,
    ReleaseTask,
    StolenTask,
    Subtask,
    Task,
    UploadTask,
)
from reorder.node.scheduling.written_blocks import RecentBlocks
from reorder.node.transfer.unnamed_buffers import BufferExchange
from reorder.primitives.input_keys import has_tile_keys
from reorder.protocol.messages import (
    FIRST_TASK_KEY,
    RESULT_CHANNEL,
    STREAM_CHANNELS,
    FaultKind,
    TaskFault,
    TaskKey,
    TaskSummary,
)
from reorder.protocol.stealing import WorkResult
from reorder.protocol.tree import DETACHED_STATISTIC
from reorder.storage.interface import StorageFullError


class TaskTable:
    backlog: LaunchBacklog
    reporter: OutputReporter

    def __init__(self, issue: IssueQueue, cache: KeptResults, finished: FinishedTasks) -> None:
        self._finished = finished
        self._issue = issue
        self._cache = cache
        self.tasks: dict[Task, None] = {}
        self.release_count = 0
        """Of tasks. A ReleaseTask may wait for tasks that have not been admitted."""
        self.resolved: deque[Task] = deque()
        """Tasks that have stopped waiting. A queue, so that a chain of shared blocks does not recurse."""
        self.splits: dict[BlockTask, SplitBlock] = {}
        """By the task of the block, until it and all its subtasks have ended."""
        self.actions: list[Action] = []
        self.recent_blocks = RecentBlocks()

    def begin_epoch(self, context: EpochContext, exchange: BufferExchange) -> None:
        if self.tasks:
            raise RuntimeError(f"epoch={context.epoch} begins while {len(self.tasks)} tasks are open")
        self.backlog, self._statistics = LaunchBacklog(context), context.tree.statistics
        self.reporter = OutputReporter(exchange, self.backlog)

    def end_epoch(self) -> None:
        """Cancel every task. Those that run continue to the end of their tile, for the replay to adopt."""
        self.recent_blocks.end_epoch()
        detached_tasks = set()
        for slot, task in self._issue.running.items():
            if task.state is DETACHED:
                task.set_state(DETACHED)
                task.attempt.replay = task.attempt.waiting_task = None
            elif task.state is RUNNING and _can_outlive_epoch(task):
                detached_tasks.add(task)
                self.actions.append(RequestKeys(slot))
        self.squash_tasks(FIRST_TASK_KEY, detached_tasks)

    def open_task(self, task: Task) -> None:
        self.tasks[task] = None
        self.release_count += type(task) is ReleaseTask
        if type(task) is not StolenTask:
            self.backlog.open_task(task)

    def open_child(self, task: ChildTask) -> None:
        task.launch.resolver.share_inputs(task, task.parent)
        self.open_task(task)

    def resolve_dependency(self, task: Task) -> None:
        task.pending_count -= 1
        if not task.pending_count:
            self.resolved.append(task)

    # Split blocks

    def split_block(self, task: BlockTask) -> SplitBlock:
        """Return the split of task, which takes its output buffers. Raise StorageFullError if none fit."""
        if task not in self.splits:
            if not task.output_buffers:
                task.allocate_outputs()
            split = self.splits[task] = SplitBlock(task)
            split.buffers, task.output_buffers = task.output_buffers, []
            task.release_buffers()
        return self.splits[task]

    def open_subtask(self, split: SplitBlock, subtask: Subtask) -> None:
        """The task of split must have been removed from the issue queue."""
        split.open_subtask(subtask)
        self.open_child(subtask)
        self.continue_split(split)

    def continue_split(self, split: SplitBlock) -> None:
        """Queue the task of split as the source of further subtasks, or complete it if all have finished."""
        task = split.task
        if split.is_pending.any():
            task.priority = (*task.key[:2], split.get_next_tile())
            if task.launch.limit is not None and task.priority > task.launch.limit:
                self.cancel_task(task)
            else:
                self._issue.add_task(task)
        elif not split.open_subtasks and not split.jobs:
            checked_ranks = task.check.units if task.check else None
            split.start_job(partial(split.compute_digests, checked_ranks), partial(self._finish_split, split))

    def _resume_split(self, split: SplitBlock) -> None:
        """A subtask or a job has ended. While tiles are pending, the task of split is queued already."""
        if not split.task.is_cancelled and not split.is_pending.any():
            self.continue_split(split)

    def _finish_split(self, split: SplitBlock, digests: tuple[int | None, int]) -> None:
        task = split.task
        if task.is_cancelled:
            return
        if task.check is not None and not task.check.is_confirmed(digests[0], split.result):
            self._reject_kept_results(task)
            return
        split.result.digest = digests[1]
        if self.verify_digest(task, split.result.digest):
            task.output_buffers = self.splits.pop(task).buffers
            self.name_outputs(task)
            self.complete_result(task, split.result)

    def add_run(self, split: SplitBlock, task: Task, result: TaskResult) -> int:
        """Record and report the tiles of split that task has run, and return their number."""
        tile_count = split.add_run(task, result, partial(self._resume_split, split))
        split.task.reported_count += tile_count
        if split.output_bytes > MAX_KEPT_OUTPUT_BYTES and split.task.check is None:
            for data in split.result.take_sent_results():
                self.reporter.report_output(split.task, RESULT_CHANNEL, data)
        summary, tree = TaskSummary(times=result.summary.times), task.launch.context.tree
        tree.record_summary(task.key, summary, tile_count, task.seconds, 0, task.stage.per_tile)
        task.seconds = 0.0
        return tile_count

    def finish_subtask(self, subtask: Subtask, result: TaskResult) -> None:
        split = self.splits[subtask.parent]
        self.add_run(split, subtask, result)
        self.end_task(subtask)
        self._close_subtask(subtask)
        self._resume_split(split)

    def _close_subtask(self, subtask: Subtask) -> None:
        self.splits[subtask.parent].open_subtasks.discard(subtask)
        self._close_cancelled_split(subtask.parent)

    def _close_cancelled_split(self, task: BlockTask) -> None:
        if task.is_cancelled and task in self.splits and not self.splits[task].open_subtasks:
            split = self.splits.pop(task)
            split.wait_for_jobs()
            self._cache.add_result(task, split.result, split.buffers)
            task.launch.context.release_buffers(split.buffers)

    # Success

    def verify_digest(self, task: BlockTask, digest: int | None) -> bool:
        """Fail a task that would give other bytes to a key than it had. Return whether task continues."""
        digests = task.launch.command.expected_digests.get(task.key[1])
        if digests is None or digests[task.block] == digest:
            return True
        self.fail_task(task, TaskFault(task.key, FaultKind.DIGEST_MISMATCH, b""))
        return False

    def name_outputs(self, task: PrimaryTask) -> None:
        for output, buffer in zip(task.stage.outputs, task.output_buffers, strict=True):
            task.launch.resolver.add_block((output.version.id, task.block), buffer)

    def complete_run(self, task: BlockTask, result: TaskResult) -> None:
        """Complete a block that ran in one task."""
        if task.check is not None and not task.check.is_confirmed(
            result.summary.digest, _convert_result(task, result)
        ):
            self._reject_kept_results(task)
            return
        if task.launch.command.expected_digests and not self.verify_digest(task, result.summary.digest):
            return
        self.name_outputs(task)
        if result.input_keys and not result.failures:
            self._cache.add_result(task, _convert_result(task, result))
        elif not result.failures:
            self._finished.add_task(task, result)
        self.finish_task(task, result.summary, result.outputs)

    def complete_result(self, task: BlockTask, result: BlockResult) -> None:
        """Complete a block that was assembled or adopted, and whose outputs have their names."""
        self._cache.add_result(task, result)
        self.finish_task(task, TaskSummary(result.digest or 0, result.properties), result.get_outputs())

    def finish_task(self, task: PrimaryTask, summary: TaskSummary, outputs: list[tuple[str, str]]) -> None:
        """Report a block whose outputs have their names."""
        tree = task.launch.context.tree
        for channel, text in outputs:
            self.reporter.report_output(task, channel, text)
        if task.launch.has_writers:
            self.recent_blocks.add_task(task, summary, outputs)
            if any(item[0] in STREAM_CHANNELS for item in outputs):
                task.launch.require_equal_objects()
        tile_count = task.tile_count - task.reported_count
        tree.record_summary(
            task.key,
            summary,
            tile_count,
            task.seconds,
            task.reused_count,
            task.stage.per_tile,
            task.idle_seconds,
        )
        self.end_task(task)

    # Failure and cancellation

    def _reject_kept_results(self, task: BlockTask) -> None:
        self.fail_task(task, TaskFault(task.key, FaultKind.STALE_RESULT, b""))

    def fail_allocation(self, task: Task, error: StorageFullError) -> None:
        detail = f"node {task.launch.context.member.node_id}: {error}".encode()
        self.fail_task(task, TaskFault(task.priority, FaultKind.STORAGE_FULL, detail))

    def fail_task(self, task: Task, fault: TaskFault) -> None:
        """Report a fault, and cancel the later tasks of this node without waiting for the driver's Squash."""
        if not isinstance(task, StolenTask):
            task.launch.context.tree.launches.record_fault(fault)
            self.squash_tasks(fault.key)
        self.cancel_task(task)

    def squash_tasks(self, key: TaskKey, detached_tasks: Container[Task] = ()) -> None:
        """Cancel every task that continues after key."""
        self.backlog.limit_launches(key)
        for task in list(self.tasks):
            if isinstance(task, StolenTask) and task.key[0] >= key[0]:
                task.launch.limit = min(task.launch.limit or key, key)
            if task.priority > key:
                self.cancel_task(task, DETACHED if task in detached_tasks else STOPPING)

    def enforce_limit(self, task: Task, tile: int) -> None:
        """Cancel a running task if tile comes after a fault, and give up one whose replay has ended."""
        launch, stage_index = task.attempt.replay or (task.launch, task.key[1])
        key = (launch.sequence, stage_index, max(tile, task.key[2]))
        is_past_limit = launch.limit is not None and key > launch.limit
        if task.state is DETACHED and task.attempt.replay and (is_past_limit or not launch.open_count):
            task.set_state(STOPPING)
        elif is_past_limit:
            self.cancel_task(task)

    def cancel_task(self, task: Task, running_state: TaskState = STOPPING) -> None:
        """End a task without a result. If it is running, it takes running_state until its executor stops."""
        if task.is_cancelled:
            return
        context = task.launch.context
        if task.state is RUNNING:
            task.set_state(running_state)
            self.actions.append(StopTask(task.attempt.slot))
        else:
            task.set_state(CANCELLED)
            self._release_task(task)
        if isinstance(task, StolenTask) and context.is_current:
            context.network.send(task.peer, WorkResult(context.epoch, task.request_id, crash=task.crash))
        self._close_task(task)
        if isinstance(task, ChildTask):
            self.cancel_task(task.parent)
        if isinstance(task, Subtask) and task.state is not DETACHED:
            self._close_subtask(task)
        elif isinstance(task, BlockTask):
            self._close_cancelled_split(task)
        elif isinstance(task, UploadTask) and task.read is not None:
            context.bulk.cancel_read(task.read)

    def abandon_attempts(self, task: Task) -> None:
        """Stop the executor that runs task, or those of an earlier epoch that it waits for. It stays open."""
        if task.state is RUNNING:
            abandoned = self._issue.running[task.attempt.slot] = AbandonedTask(task)
            abandoned.set_state(RUNNING)
            abandoned.set_state(STOPPING)
            task.set_state(WAITING)
            self.actions.append(StopTask(task.attempt.slot))
        for other in self._issue.running.values():
            if other.attempt.waiting_task is task:
                other.attempt.waiting_task = None
                task.pending_count -= 1
                if other.state is DETACHED:
                    other.set_state(STOPPING)

    def release_cancelled_task(self, task: Task, result: TaskResult | None) -> None:
        """The executor of a cancelled task has stopped, with result or by exiting."""
        if task.state is DETACHED and result is not None and has_finished_tiles(result) and result.input_keys:
            self._keep_detached_result(task, result)
        if result is not None and result.status == TaskStatus.SUCCESS and _is_stale_writer(task):
            self.recent_blocks.add_task(task, result.summary, result.outputs)
        task.set_state(CANCELLED)
        if (
            isinstance(task, Subtask)
            and task.parent in self.splits
            and task in self.splits[task.parent].open_subtasks
        ):
            self._close_subtask(task)
        self._release_task(task)
        if task.attempt.waiting_task is not None:
            self.resolve_dependency(task.attempt.waiting_task)

    def _keep_detached_result(self, task: Task, result: TaskResult) -> None:
        if result.status != TaskStatus.STOPPED or result.tile != task.key[2]:
            self._statistics[DETACHED_STATISTIC] += 1
        if isinstance(task, Subtask):
            self.splits[task.parent].add_run(task, result)
        elif isinstance(task, BlockTask):
            if result.status == TaskStatus.SUCCESS:
                self._cache.add_result(task, _convert_result(task, result), task.output_buffers)
            elif has_tile_keys(task.stage, task.tile_count):
                self.split_block(task).add_run(task, result)
                self._close_cancelled_split(task)

    def has_stale_writer(self) -> bool:
        """Return whether a writer of an earlier epoch may still finish its block."""
        running = self._issue.running.values()
        return any(_is_stale_writer(task) and not task.attempt.is_killed for task in running)

    def end_task(self, task: Task) -> None:
        task.set_state(FINISHED)
        self._release_task(task)
        self._close_task(task)

    def _close_task(self, task: Task) -> None:
        del self.tasks[task]
        self.release_count -= type(task) is ReleaseTask
        if type(task) is not StolenTask:
            self.backlog.close_task(task)

    @staticmethod
    def _release_task(task: Task) -> None:
        task.release_buffers()
        task.launch.resolver.release_inputs(task)


def _is_stale_writer(task: Task) -> bool:
    launch = task.launch
    is_writer = type(task) is BlockTask and task.stage.is_writer(launch.command.side_effects)
    return is_writer and not launch.context.is_current


def _can_outlive_epoch(task: Task) -> bool:
    """A lease ends with its epoch. A prediction may be on a wrong path, where it may never end."""
    return (
        isinstance(task, BlockTask | Subtask)
        and can_reuse_task(task)
        and not (task.attempt.is_killed or task.launch.command.is_predicted)
        and not any(transfer.is_lease for transfer in task.transfers)
    )


def _convert_result(task: BlockTask, result: TaskResult) -> BlockResult:
    unit_count = task.tile_count if has_tile_keys(task.stage, task.tile_count) else 1
    block_result = BlockResult(unit_count)
    block_result.add_run(range(unit_count), result)
    block_result.digest = result.summary.digest
    return block_result
