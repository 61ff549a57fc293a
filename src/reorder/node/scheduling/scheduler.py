"""Takes each task from admission to its end. It outlives epochs, as the executors do.

A task is admitted, waits for its inputs, becomes ready, runs, and ends with a result, a fault or a
cancellation. Admission is first in, first out, so whatever holds a transfer buffer is older than whatever
waits for one, and the oldest task in the cluster can always proceed.
"""

from collections import deque
from typing import assert_never, cast

from reorder.executor.messages import TaskResult, TaskStatus
from reorder.node.context import EpochContext
from reorder.node.scheduling.actions import Action, ExecutorExited, StartTask, StopTask, TaskFinished, Tick
from reorder.node.scheduling.backlog import LaunchBacklog
from reorder.node.scheduling.issue import IssueQueue
from reorder.node.scheduling.outcomes import find_result_fault, record_exit, report_unusable_input
from reorder.node.scheduling.requests import build_request, pin_inputs
from reorder.node.scheduling.task import BlockTask, NodeLaunch
from reorder.node.scheduling.uploads import UploadReceiver
from reorder.node.transfer.events import InputResolved
from reorder.node.transfer.resolver import BlockResolver
from reorder.primitives.stage import group_reads
from reorder.protocol.cluster import Member
from reorder.protocol.grid import is_empty_region
from reorder.protocol.messages import (
    DefinePayloads,
    Dispatch,
    FaultKind,
    Squash,
    TaskFault,
    TaskKey,
    TaskOutput,
    TaskSummary,
    Upload,
)
from reorder.protocol.version import BlockKey
from reorder.storage.interface import StorageFullError, Store

ADMITTED_TASKS_PER_EXECUTOR = 64
FETCH_FRACTION = 0.25
"""Share of the arena that remote inputs of admitted tasks may take."""

Event = Dispatch | DefinePayloads | Squash | Upload | InputResolved | TaskFinished | ExecutorExited | Tick


class Scheduler:
    """The caller must perform the returned actions before it passes the next event."""

    _context: EpochContext
    _resolver: BlockResolver
    _backlog: LaunchBacklog

    def __init__(self, member: Member, store: Store) -> None:
        self._store = store
        self.issue = IssueQueue(member.executor_count)
        self.finished_count = 0
        self._max_admitted = ADMITTED_TASKS_PER_EXECUTOR * member.executor_count
        self._max_fetch_bytes = FETCH_FRACTION * member.memory_bytes
        self._uploads = UploadReceiver(store)
        self._upload_tasks: dict[BlockKey, BlockTask] = {}
        self._payloads: dict[bytes, bytes] = {}
        self._admitted: dict[BlockTask, None] = {}
        self._resolved: deque[BlockTask] = deque()
        self._actions: list[Action] = []

    def begin_epoch(self, context: EpochContext, resolver: BlockResolver) -> None:
        if self._admitted:
            raise RuntimeError(f"epoch={context.epoch} begins while {len(self._admitted)} tasks are admitted")
        self._context, self._resolver, self._backlog = context, resolver, LaunchBacklog(context)

    def end_epoch(self) -> list[Action]:
        self._squash_tasks((0, 0, 0))
        self._uploads.discard_blocks(lambda sequence: True)
        return self._take_actions()

    def handle_event(self, event: Event) -> list[Action]:
        match event:
            case TaskFinished():
                self._handle_result(self.issue.vacate_slot(event.slot), event.result, event.now)
            case InputResolved():
                self._handle_input(cast(BlockTask, event.consumer), event)
            case Dispatch():
                self._backlog.add_launch(NodeLaunch(event, self._payloads, self._context, self._resolver))
            case Squash():
                self._squash_tasks(event.key)
            case DefinePayloads():
                if event.replace:
                    self._payloads.clear()
                self._payloads.update(event.payloads)
            case Upload():
                is_complete = not self._backlog.is_closed(event.sequence) and self._uploads.handle_upload(
                    event
                )
                if is_complete and event.key in self._upload_tasks:
                    self._start_upload(self._upload_tasks.pop(event.key))
            case ExecutorExited():
                self._handle_exit(self.issue.vacate_slot(event.slot), event)
            case Tick():
                self._handle_tick(event)
            case _:
                assert_never(event)
        return self._take_actions()

    def advance(self, now: float) -> list[Action]:
        """Admit the tasks that fit, and issue those that are ready. Call this only during an epoch."""
        while True:
            while self._resolved:
                self._start_task(self._resolved.popleft())
            if (task := self._backlog.get_next_task()) is not None and self._can_admit():
                self._admit_task(task)
            elif (task := self.issue.pop_issuable_task()) is not None:
                self._issue_task(task, now)
            else:
                return self._take_actions()

    def _take_actions(self) -> list[Action]:
        actions, self._actions = self._actions, []
        return actions

    # From admission to issue

    def _can_admit(self) -> bool:
        return not self._admitted or (
            len(self._admitted) < self._max_admitted and self._resolver.fetched_bytes <= self._max_fetch_bytes
        )

    def _admit_task(self, task: BlockTask) -> None:
        stage = task.stage
        self._backlog.open_task(task)
        self._admitted[task] = None
        if stage.base is not None and stage.is_block_shared(task.block):
            self._resolver.request_local_block(task, stage.base, task.block)
        elif not stage.is_upload:
            for key, (version, region) in group_reads(stage.get_block_reads(task.block)).items():
                self._resolver.request_part(task, version, key[1], region)
        if not task.pending_count:
            self._resolved.append(task)

    def _handle_input(self, task: BlockTask, event: InputResolved) -> None:
        if task.is_cancelled:
            return
        if event.failure is not None:
            self._fail_task(task, TaskFault(task.key, event.failure.kind, event.failure.text.encode()))
            return
        task.pending_count -= 1
        if not task.pending_count:
            self._resolved.append(task)

    def _start_task(self, task: BlockTask) -> None:
        stage = task.stage
        if task.is_cancelled:
            return
        if stage.base is not None and stage.is_block_shared(task.block):
            self._resolver.request_local_block(task, stage.base, task.block)
            if (base_key := (stage.base.id, task.block)) in self._store:
                self._resolver.add_alias(task.get_output_keys()[0], base_key)
            if not task.pending_count:
                self._finish_task(task, TaskSummary(), [])
        elif not stage.is_upload:
            self.issue.add_task(task)
        elif is_empty_region(stage.outputs[0].version.get_block_region(task.block)):
            self._finish_task(task, TaskSummary(), [])
        else:
            self._start_upload(task)

    def _start_upload(self, task: BlockTask) -> None:
        (key,) = task.get_output_keys()
        buffer = self._uploads.take_block(key)
        if buffer is None:
            self._upload_tasks[key] = task
        elif isinstance(buffer, StorageFullError):
            self._fail_allocation(task, buffer)
        else:
            task.output_buffers.append(buffer)
            self._complete_task(task, TaskSummary(), [])

    def _issue_task(self, task: BlockTask, now: float) -> None:
        if (inputs := pin_inputs(task)) is None:
            return
        try:
            task.allocate_outputs()
        except StorageFullError as error:
            self._fail_allocation(task, error)
        else:
            self._actions.append(StartTask(self.issue.assign_slot(task, now), build_request(task, inputs)))

    # While a task runs

    def _handle_tick(self, tick: Tick) -> None:
        for slot, task in self.issue.running.items():
            limit = task.launch.limit
            if limit and not task.is_cancelled and (*task.key[:2], tick.current_tiles[slot]) > limit:
                self._cancel_task(task)
        self._actions += self.issue.handle_tick(tick)
        # If every admitted task has stalled in a later tile, the next one must not wait for them to end.
        next_task = self._backlog.get_next_task() if self._admitted else None
        if next_task is not None and all(next_task < task for task in self._admitted):
            self._admit_task(next_task)

    def _handle_result(self, task: BlockTask, result: TaskResult, now: float) -> None:
        self.finished_count += 1
        task.seconds += now - task.progress.start_time
        if result.read_bytes:
            self._context.tree.statistics["bytes_read"] += result.read_bytes
        if task.is_cancelled:
            self._release_task(task)
        elif result.status == TaskStatus.SUCCESS:
            self._complete_task(task, result.summary, result.outputs)
        elif (fault := find_result_fault(task, result)) is not None:
            self._fail_task(task, fault)
        else:
            # The task stays open, so that its launch cannot complete before the new epoch replays it.
            report_unusable_input(task, result)

    def _handle_exit(self, task: BlockTask, event: ExecutorExited) -> None:
        if task.is_cancelled:
            self._release_task(task)
        elif (fault := record_exit(task, event)) is not None:
            self._fail_task(task, fault)
        else:
            task.release_buffers()
            self.issue.add_task(task)

    # The end of a task

    def _complete_task(self, task: BlockTask, summary: TaskSummary, outputs: list[tuple[str, str]]) -> None:
        for key, buffer in zip(task.get_output_keys(), task.output_buffers, strict=True):
            self._resolver.add_block(key, buffer)
        self._finish_task(task, summary, outputs)

    def _finish_task(self, task: BlockTask, summary: TaskSummary, outputs: list[tuple[str, str]]) -> None:
        tree = self._context.tree
        tree.outputs += [TaskOutput(task.key, channel, text) for channel, text in outputs]
        tree.record_summary(task.key, summary, task.tile_count, task.seconds)
        self._end_task(task)

    def _fail_allocation(self, task: BlockTask, error: StorageFullError) -> None:
        detail = f"node {self._context.member.node_id}: {error}".encode()
        self._fail_task(task, TaskFault(task.key, FaultKind.STORAGE_FULL, detail))

    def _fail_task(self, task: BlockTask, fault: TaskFault) -> None:
        """Report a fault, and cancel the later tasks of this node without waiting for the driver's Squash."""
        self._context.tree.launches.record_fault(fault)
        self._cancel_task(task)
        self._squash_tasks(fault.key)

    def _squash_tasks(self, key: TaskKey) -> None:
        """Cancel every task that starts after key."""
        self._backlog.limit_launches(key)
        for task in [task for task in self._admitted if task.priority > key]:
            self._cancel_task(task)
        self._uploads.discard_blocks(self._backlog.is_closed)

    def _cancel_task(self, task: BlockTask) -> None:
        """End a task without a result. If it is running, its buffers stay pinned until its executor stops."""
        task.is_cancelled = True
        if task.slot is not None:
            self._actions.append(StopTask(task.slot))
        if task.stage.is_upload:
            self._upload_tasks.pop(task.get_output_keys()[0], None)
        self._end_task(task)

    def _end_task(self, task: BlockTask) -> None:
        if task.slot is None:
            self._release_task(task)
        del self._admitted[task]
        self._backlog.close_task(task)

    @staticmethod
    def _release_task(task: BlockTask) -> None:
        task.release_buffers()
        task.launch.resolver.release_inputs(task)
