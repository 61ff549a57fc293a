"""Takes each task from admission to its end. It outlives epochs, as the executors do.

A task is admitted, waits for its inputs, becomes ready, runs, and ends with a result, a fault or a
cancellation. Admission is first in, first out, so whatever holds a transfer buffer is older than whatever
waits for one, and the oldest task in the cluster can always proceed.
"""

import signal
from collections.abc import Callable
from typing import assert_never, cast

from reorder.executor.messages import TaskResult, TaskStatus
from reorder.node.activity import NodeActivity
from reorder.node.context import EpochContext
from reorder.node.scheduling import costs
from reorder.node.scheduling.actions import (
    Action,
    ExecutorExited,
    PeerMessage,
    ReportSquash,
    RequestKeys,
    SchedulingMessage,
    StartTask,
    StopTask,
    TaskFinished,
    Tick,
)
from reorder.node.scheduling.adoption import LoadTask, ResultAdopter
from reorder.node.scheduling.assembly import plan_part_targets
from reorder.node.scheduling.backups import BackupScheduler
from reorder.node.scheduling.finished import FinishedTasks
from reorder.node.scheduling.issue import MAX_AFFINITY_TASKS, IssueQueue
from reorder.node.scheduling.launch import NodeLaunch, StageCost
from reorder.node.scheduling.migration import ResultReceiver, ResultSender
from reorder.node.scheduling.outcomes import (
    choose_retry_member,
    find_result_fault,
    has_finished_tiles,
    record_crash,
    report_unusable_input,
)
from reorder.node.scheduling.requests import acquire_buffers, build_request
from reorder.node.scheduling.reuse import KeptResults, can_reuse_task
from reorder.node.scheduling.scratch import ScratchBudget
from reorder.node.scheduling.states import (
    DETACHED,
    RUNNING,
    STOPPING,
)
from reorder.node.scheduling.stealing import GrantedTask, MovableTask, WorkOwner, WorkThief
from reorder.node.scheduling.subtasks import can_split_block
from reorder.node.scheduling.table import TaskTable
from reorder.node.scheduling.task import (
    AliasTask,
    BlockTask,
    LossCheckTask,
    ProbeTask,
    ReleaseTask,
    StolenTask,
    Subtask,
    Task,
    UploadTask,
)
from reorder.node.scheduling.uploads import UploadReceiver
from reorder.node.scheduling.written_blocks import WrittenTask
from reorder.node.transfer.events import InputResolved
from reorder.node.transfer.resolver import BlockResolver
from reorder.node.transfer.unnamed_buffers import BufferExchange
from reorder.primitives.recomputation import RECOMPUTED_PREFIX
from reorder.primitives.stage import group_reads
from reorder.protocol.bulk import ReleaseBuffers, Upload
from reorder.protocol.cluster import Member, View
from reorder.protocol.identifiers import SequenceNumber
from reorder.protocol.messages import (
    BlockListing,
    DefinePayloads,
    Dispatch,
    FaultKind,
    Free,
    ListBlocks,
    Squash,
    StopEffects,
    TaskFault,
    TaskSummary,
)
from reorder.protocol.result_transfer import ResultHeader, ResultRequest, ResultsExhausted
from reorder.protocol.stealing import (
    BackupCancel,
    BackupOffer,
    BackupRequest,
    ExecutorCrash,
    WorkGrant,
    WorkOffer,
    WorkRefusal,
    WorkRequest,
    WorkResult,
)
from reorder.protocol.version import Version
from reorder.storage.interface import StorageFullError, Store

ADMITTED_TASKS_PER_EXECUTOR = 64
READY_TASKS_PER_EXECUTOR = 2
"""Admission pauses at this many, because no task is issued while thousands are admitted."""
REFILL_TIMEOUT = 300.0
"""For one block. A block of 64 MB takes about a minute if 128 executors share a link of 160 MB/s."""
RELEASE_TASKS_PER_TICK = 2048
"""No other limit applies to them, and the node sends no heartbeat while it admits tasks."""
FETCH_FRACTION = 0.25
"""Share of the arena that remote inputs of admitted tasks may take."""
_SUCCESS = TaskStatus.SUCCESS

DriverMessage = Dispatch | DefinePayloads | Squash | StopEffects | Free | ListBlocks | Upload
Event = DriverMessage | PeerMessage | InputResolved | TaskFinished | ExecutorExited | Tick


class Scheduler:
    """The caller must perform the returned actions before it passes the next event."""

    _context: EpochContext
    _resolver: BlockResolver
    _exchange: BufferExchange
    _owner: WorkOwner
    _thief: WorkThief
    _backups: BackupScheduler
    _result_sender: ResultSender
    result_receiver: ResultReceiver

    def __init__(self, member: Member, store: Store) -> None:
        self._store = store
        self.issue = IssueQueue(member.executor_count, ScratchBudget(member.memory_bytes, store))
        self.finished_count = 0
        self.is_paused = False
        self._cache = KeptResults(store)
        self._finished = FinishedTasks(store)
        self._table = TaskTable(self.issue, self._cache, self._finished)
        self._adopter = ResultAdopter(store, self.issue, self._cache, self._table)
        self._uploads = UploadReceiver(self._table)
        self._max_admitted = ADMITTED_TASKS_PER_EXECUTOR * member.executor_count
        self._max_ready = max(MAX_AFFINITY_TASKS, READY_TASKS_PER_EXECUTOR * member.executor_count)
        self._max_fetch_bytes = FETCH_FRACTION * member.memory_bytes
        self._payloads: dict[bytes, bytes] = {}
        self._squash_count = self._admitted_release_count = 0
        self._view: View | None = None
        self._barrier_sequences: list[SequenceNumber] = []
        """Of the StopEffects commands that wait for tasks to end."""
        self._listing_sequences: list[SequenceNumber] = []
        """Of the ListBlocks commands that wait for the writers of earlier epochs."""

    def begin_epoch(self, context: EpochContext, resolver: BlockResolver) -> None:
        """Call this before the uncommitted blocks of earlier epochs are discarded."""
        self._context, self._resolver, self._squash_count = context, resolver, 0
        self._cache.begin_epoch(context.view)
        self._finished.begin_epoch()
        self._adopter.begin_epoch(context)
        self._barrier_sequences.clear()
        self._listing_sequences.clear()
        exchange = self._exchange = BufferExchange(context)
        self._table.begin_epoch(context, exchange)
        self._owner = WorkOwner(
            context,
            exchange,
            self.issue,
            self._table,
            self._handle_result,
            self._repeat_task,
            self._handle_crash,
        )
        self._thief = WorkThief(context, exchange, resolver, self.issue, self._table)
        self._backups = BackupScheduler(
            context, exchange, self.issue, self._table, self._owner, self._thief, self._handle_backup_result
        )
        self._result_sender = ResultSender(context, exchange, self.issue, self._cache)
        if self._view is not None and self.result_receiver.shards_by_peer:
            self._view = None  # Its primaries had not received all results.
        self.result_receiver = ResultReceiver(
            context, exchange, self._view, self._table, self._cache, lambda: self._squash_count
        )
        self._view = context.view

    def end_epoch(self) -> list[Action]:
        self._table.end_epoch()
        self._payloads.clear()
        self._exchange.close()
        self._uploads.discard_blocks(lambda sequence: True)
        return self._take_actions()

    def handle_event(self, event: Event) -> list[Action]:
        match event:
            case TaskFinished():
                self._finish_attempt(self._vacate_slot(event.slot), event.result, event.now)
            case InputResolved():
                self._handle_input(cast(Task, event.consumer), event)
            case Dispatch():
                launch = NodeLaunch(event, self._payloads, self._context, self._resolver)
                self._table.recent_blocks.previous = []
                if event.resumed_ids:
                    self._finished.resume_launch(launch)
                self._table.backlog.add_launch(launch)
                self._adopter.link_detached_tasks(launch)
                if not event.can_reuse:
                    self._cache.discard_stale_results(launch)
            case Free():
                self._cache.forget_versions(event.version_ids)
                self._finished.forget_versions(event.version_ids)
            case ListBlocks():
                self._listing_sequences.append(event.sequence)
            case Squash():
                self._squash_count += 1
                self._table.squash_tasks(event.key)
                self._table.actions.append(ReportSquash(max(event.key[0], event.first_discarded_sequence)))
                self._adopter.abandon_unlinked_tasks()
                self._cache.handle_squash(self._context.epoch, event.key)
                self._uploads.discard_blocks(self._table.backlog.is_closed)
            case StopEffects():
                self._barrier_sequences.append(event.sequence)
                for task in self.issue.get_stale_effect_tasks():
                    if event.stops_tasks and task.state is DETACHED:
                        task.set_state(STOPPING)
            case DefinePayloads():
                if event.replace:
                    self._payloads.clear()
                self._payloads.update(event.payloads)
            case Upload():
                self._uploads.handle_upload(event)
            case PeerMessage():
                self._handle_peer_message(*event)
            case ExecutorExited():
                self._handle_exit(self._vacate_slot(event.slot), event)
            case Tick():
                self._admitted_release_count = 0
                self._handle_tick(event)
            case _:
                assert_never(event)
        return self._take_actions() if self._table.actions else []

    def advance(self, now: float, should_pause: Callable[[], bool] = bool) -> list[Action]:
        """Admit the tasks that fit, and issue those that are ready. Call this only during an epoch.

        should_pause is called after each admission. If it returns True, is_paused asks for another call.
        """
        table, self._owner.link.now, self.is_paused = self._table, now, False
        while True:
            while table.resolved:
                self._start_task(table.resolved.popleft())
            next_task = table.backlog.get_next_task()
            if next_task is not None and not self.is_paused and self._can_admit(next_task):
                self._admit_task(next_task)
                self.is_paused = should_pause()
            elif (
                not (table.reporter.is_full or self._must_delay_effects())
                and (task := self.issue.pop_issuable_task(now)) is not None
            ):
                self._issue_task(task, now)
            else:
                while self._barrier_sequences and not self.issue.get_stale_effect_tasks():
                    self._context.tree.barriers.finish_command(self._barrier_sequences.pop())
                if self._listing_sequences and not table.has_stale_writer():
                    self._finish_listings()
                if self._backups.stragglers:
                    self._backups.close_stragglers()
                if not self.is_paused:
                    self._thief.request_work()
                self._result_sender.answer_requests(self._squash_count)
                return self._take_actions() if table.actions else []

    def _finish_listings(self) -> None:
        tree = self._context.tree
        if blocks := self._table.recent_blocks.previous:
            tree.listings.append(BlockListing(self._context.index, {}, {}, list(blocks)))
        while self._listing_sequences:
            tree.replicas.finish_command(self._listing_sequences.pop())

    def _must_delay_effects(self) -> bool:
        """Whether the oldest ready task has effects, and must wait for a stale or an earlier task."""
        task = self.issue.get_oldest_task() if self.issue.idle_count else None
        if task is None or not task.launch.command.side_effects:
            return False
        if any(other.state is STOPPING for other in self.issue.get_stale_effect_tasks()):
            return True
        # It cannot be preempted, so it leaves the last core to an earlier tile whose inputs are in flight.
        return (
            task.stage.per_tile
            and self.issue.idle_count == 1
            and any(
                type(other) is BlockTask and not other.has_inputs and other < task
                for other in self._table.tasks
            )
        )

    def forget_stealing_peer(self, peer: str) -> bool:
        """Negotiate no more with peer in this epoch. Return whether it is a peer for stealing."""
        self._thief.handle_refusal(peer)
        self._backups.forget_peer(peer)
        return self._owner.forget_peer(peer)

    def get_oldest_sequence(self) -> int:
        return min(self._table.backlog.launches, default=0)

    def get_activity(self) -> NodeActivity:
        return NodeActivity(
            self._context.epoch,
            self.get_oldest_sequence(),
            len(self.issue.running),
            len(self.issue.ready),
            sum(not task.has_inputs for task in self._table.tasks if type(task) is BlockTask),
        )

    def _take_actions(self) -> list[Action]:
        actions, self._table.actions = self._table.actions, []
        return actions

    def _handle_peer_message(self, peer: str, message: SchedulingMessage) -> None:
        match message:
            case WorkOffer():
                self._thief.handle_offer(peer)
            case WorkRequest():
                self._owner.handle_request(peer, self._squash_count)
            case WorkRefusal():
                self._thief.handle_refusal(peer)
            case WorkGrant():
                if subtask := self._thief.handle_grant(peer, message, self._payloads, self._squash_count):
                    self._admit_task(subtask)
            case WorkResult():
                if not self._backups.handle_answer(peer, message):
                    self._owner.handle_answer(peer, message)
            case BackupOffer():
                self._backups.handle_offer(peer, message)
            case BackupRequest():
                self._backups.handle_request(peer, message, self._squash_count)
            case BackupCancel():
                self._backups.handle_cancel(peer, message)
            case ReleaseBuffers():
                self._exchange.handle_release(message)
            case ResultRequest():
                self._result_sender.handle_request(peer, message)
            case ResultHeader() | ResultsExhausted():
                self.result_receiver.handle_answer(peer, message)

    # From admission to issue

    def _can_admit(self, task: Task) -> bool:
        if type(task) is ReleaseTask:
            return self._admitted_release_count < RELEASE_TASKS_PER_TICK
        if not (count := len(self._table.tasks) - self._table.release_count):
            return True
        has_backlog = self.issue.get_oldest_task() is not None and len(self.issue.ready) > self._max_ready
        # A ReleaseTask frees its block only once every task before it has been admitted.
        if has_backlog and not task.launch.releases_blocks:
            return False
        return count < self._max_admitted and self._can_fetch_more()

    def _can_fetch_more(self) -> bool:
        """On a nearly full node, the inputs of waiting tasks leave storage for the tasks that run."""
        if not (fetched_bytes := self._resolver.fetched_bytes):
            return True
        member, metrics = self._context.member, self._store.get_metrics()
        used_bytes = metrics["memory_used_bytes"] + metrics["spilled_bytes"]
        free_bytes = member.memory_bytes + member.disk_bytes - used_bytes
        return fetched_bytes <= min(self._max_fetch_bytes, free_bytes / 2)

    def _admit_task(self, task: Task) -> None:
        self._admitted_release_count += type(task) is ReleaseTask
        self._table.open_task(task)
        if not (task.launch.command.resumed_ids and self._resume_task(task)):
            self._request_inputs(task)

    def _request_inputs(self, task: Task) -> None:
        if type(task) is AliasTask:
            self._resolver.request_local_block(task, cast(Version, task.stage.base), task.block)
        elif type(task) is LossCheckTask:
            self._resolver.request_local_block(task, task.stage.outputs[0].version, task.block)
        elif type(task) not in (UploadTask, WrittenTask):
            reads = group_reads(task.stage.get_block_reads(task.block))
            targets = plan_part_targets(task, reads) if type(task) is BlockTask else {}
            for key, (version, region) in reads.items():
                if type(task) is ReleaseTask:  # It only needs the block to exist.
                    region = tuple([(start, start + 1) for start, _ in region])
                self._resolver.request_part(task, version, key[1], region, targets.get(key))
        if not task.pending_count:
            self._table.resolved.append(task)

    def _resume_task(self, task: Task) -> bool:
        """Return whether task had finished in an earlier epoch, and has therefore ended."""
        if not isinstance(task, BlockTask) or (finished := self._finished.find_task(task)) is None:
            return False
        task.reused_count = task.tile_count
        self._table.finish_task(task, *finished)
        return True

    def _handle_input(self, task: Task, event: InputResolved) -> None:
        if task.is_cancelled:
            return
        if event.failure is None:
            self._table.resolve_dependency(task)
        elif type(task) is LossCheckTask:
            if event.failure.kind == FaultKind.DATA_LOST:
                self._admit_task(BlockTask(task.launch, task.key[1], task.stage, task.block))
            self._table.end_task(task)
        else:
            self._table.fail_task(task, TaskFault(task.key, event.failure.kind, event.failure.text.encode()))

    def _start_task(self, task: Task) -> None:
        """Take the next step of a task that no longer waits."""
        if task.is_cancelled:
            return
        task.has_inputs = True
        match task:
            case BlockTask():
                if task in self._table.splits:
                    self._table.continue_split(self._table.splits[task])
                elif not self.result_receiver.delay_task(task) and not self._adopter.claim_running_task(task):
                    self._adopter.queue_task(task)
            case AliasTask():
                self._start_alias(task)
            case ReleaseTask():
                self._store.discard((cast(Version, task.stage.released).id, task.block))
                self._table.finish_task(task, TaskSummary(), [])
            case LossCheckTask():
                self._table.end_task(task)
            case UploadTask():
                self._uploads.start_task(task)
            case WrittenTask():
                self._finish_written_task(task)
            case _:
                self.issue.add_task(task)

    def _finish_written_task(self, task: WrittenTask) -> None:
        """The driver has counted it already, so it reports nothing."""
        try:
            task.create_markers()
        except StorageFullError as error:
            self._table.fail_allocation(task, error)
        else:
            self._table.end_task(task)

    def _start_alias(self, task: AliasTask) -> None:
        base = cast(Version, task.stage.base)
        self._resolver.request_local_block(task, base, task.block)
        if (base.id, task.block) in self._store:
            self._resolver.add_alias(task.get_output_keys()[0], (base.id, task.block))
        if not task.pending_count:
            self._table.finish_task(task, TaskSummary(), [])

    def _issue_task(self, task: Task, now: float) -> None:
        table, cost = self._table, task.launch.costs.get(task.key[1])
        try:
            if (
                cost is not None
                and isinstance(task, BlockTask)
                and (task in table.splits or costs.exceeds_split_seconds(task, cost, task.tile_count))
            ):
                split = table.split_block(task)
                task = split.plan_subtask(cost, len(self.issue.ready))
                table.open_subtask(split, task)
            if (inputs := acquire_buffers(task)) is None:
                return
            slot = self.issue.assign_slot(task, now)
        except StorageFullError as error:
            if not self.issue.wait_for_storage(task):
                table.fail_allocation(task, error)
            return
        if slot is None:
            return
        table.actions.append(StartTask(slot, build_request(task, inputs)))
        if isinstance(task, (Subtask, StolenTask)):
            self._request_keys(slot, task)

    # While a task runs

    def _handle_tick(self, tick: Tick) -> None:
        table = self._table
        for slot, task in self.issue.running.items():
            table.enforce_limit(task, tick.current_tiles[slot])
        table.actions += self.issue.handle_tick(tick)
        for slot, task in self.issue.running.items():
            if isinstance(task, BlockTask) and task.state is RUNNING:
                self._monitor_block(slot, task, tick.now)
        self._end_hung_refill(tick.now)
        self._cache.handle_tick(tick.now)
        table.recent_blocks.handle_tick(tick.now)
        if table.tasks:
            self._owner.handle_tick()
            self._backups.handle_tick(tick)
            # The next task must not wait for later tiles that may never end.
            if self.issue.has_only_stalled_tasks(tick.now):
                next_task = table.backlog.get_next_task()
                if next_task is not None and all(next_task < task for task in table.tasks):
                    self._admit_task(next_task)

    def _end_hung_refill(self, now: float) -> None:
        """Every launch waits for a refill, also one that does not need its blocks."""
        for task in self.issue.running.values():
            is_refill = task.launch.command.is_refill and task.state is RUNNING
            if is_refill and now - task.attempt.start_time >= REFILL_TIMEOUT:
                detail = f"the read of one block exceeded {REFILL_TIMEOUT=} s".encode()
                self._table.fail_task(task, TaskFault(task.key, FaultKind.DATA_LOST, detail))

    def _monitor_block(self, slot: int, task: BlockTask, now: float) -> None:
        if not task.attempt.is_splitting and costs.needs_split(task, now):
            task.attempt.is_splitting = task.was_stopped = True
            self._request_keys(slot, task)
            self._table.actions.append(StopTask(slot))
        elif not task.attempt.has_requested_keys and costs.needs_keys(task, now):
            self._request_keys(slot, task)

    def _request_keys(self, slot: int, task: Task) -> None:
        task.attempt.has_requested_keys = True
        if can_reuse_task(task):
            self._table.actions.append(RequestKeys(slot))

    # The end of an attempt

    def _vacate_slot(self, slot: int) -> Task:
        """Discard any StopTask for slot that a transfer callback has queued since the last event."""
        if actions := self._table.actions:
            actions[:] = [item for item in actions if type(item) is not StopTask or item.slot != slot]
        return self.issue.vacate_slot(slot)

    def _finish_attempt(self, task: Task, result: TaskResult, now: float) -> None:
        self.finished_count += 1
        seconds = now - task.attempt.start_time
        task.seconds += seconds
        if result.status is _SUCCESS and not task.is_cancelled and type(task) not in (ProbeTask, LoadTask):
            self._backups.record_attempt(task, seconds)
        if result.read_bytes:
            self._context.tree.statistics["bytes_read"] += result.read_bytes
        for label, tile_count in result.recomputed_tile_counts.items():
            self._context.tree.statistics[RECOMPUTED_PREFIX + label] += tile_count
        if task.is_cancelled:
            self._table.release_cancelled_task(task, result)
        elif type(task) is BlockTask and result.status is _SUCCESS and not task.attempt.has_requested_keys:
            if task.launch.costs:
                costs.record_fast_block_cost(task)
            self._table.complete_run(task, result)
        elif result.status in (TaskStatus.CORRUPT_INPUT, TaskStatus.UNAVAILABLE_INPUT):
            # The task stays open, so that its launch cannot complete before the new epoch replays it.
            report_unusable_input(task, result)
        elif isinstance(task, StolenTask):
            self._thief.return_result(task, result)
        elif isinstance(task, ProbeTask):
            self._adopter.handle_input_keys(task, result.input_keys)
        elif isinstance(task, LoadTask):
            self._adopter.handle_load(task, result.status is _SUCCESS and not result.failures)
        elif isinstance(task, (BlockTask, Subtask)):
            if task.attempt.has_requested_keys and isinstance(task, BlockTask) and has_finished_tiles(result):
                costs.record_block_cost(task, result, now)
            self._handle_result(task, result)

    def _handle_backup_result(self, task: MovableTask, result: TaskResult) -> None:
        if isinstance(task, StolenTask):
            self._thief.return_result(task, result)
        else:
            self._handle_result(task, result)

    def _handle_result(self, task: BlockTask | Subtask, result: TaskResult) -> None:
        table = self._table
        if (fault := find_result_fault(task, result)) is not None:
            for channel, data in result.outputs:
                table.reporter.report_output(task, channel, data)
            table.fail_task(task, fault)
            return
        for tile, detail in result.failures:
            self._context.tree.tile_faults.append(
                TaskFault((*task.key[:2], tile), FaultKind.EXCEPTION, detail)
            )
        if isinstance(task, Subtask):
            costs.record_subtask_cost(task)
            table.finish_subtask(task, result)
        elif result.status == TaskStatus.STOPPED and result.tile == task.key[2]:
            task.release_buffers()
            self.issue.add_task(task)
        elif result.status != TaskStatus.SUCCESS and can_split_block(task.stage, task.tile_count):
            task.launch.costs.setdefault(task.key[1], StageCost(0.0, 0.0))
            split = table.split_block(task)
            table.add_run(split, task, result)
            table.continue_split(split)
        else:
            table.complete_run(task, result)

    def _handle_exit(self, task: Task, event: ExecutorExited) -> None:
        is_preempted = task.attempt.is_killed and event.exit_code != -signal.SIGSYS
        crash = None if is_preempted else ExecutorCrash(event.exit_code, event.tile, event.output)
        if task.is_cancelled:
            self._table.release_cancelled_task(task, None)
        elif isinstance(task, StolenTask):
            task.crash = crash
            self._table.cancel_task(task)
        elif crash is None:
            self._repeat_task(task)
        elif isinstance(task, (ProbeTask, LoadTask)):
            self._table.end_task(task)
            self.issue.add_task(task.parent)  # It adopts nothing, and can move to another host.
        elif isinstance(task, GrantedTask):
            self._handle_crash(task, self._context.member, crash)

    def _handle_crash(self, task: GrantedTask, member: Member, crash: ExecutorCrash) -> None:
        """The cause may be the host, for example one that is short of memory, so try another."""
        if (fault := record_crash(task, member, crash)) is not None:
            self._table.fail_task(task, fault)
        elif (next_member := choose_retry_member(task)) == self._context.member:
            self._repeat_task(task)
        else:
            self._context.release_buffers(task.input_buffers)
            self._owner.grant_task(next_member.address, task, self._squash_count, is_requested=False)

    def _repeat_task(self, task: Task) -> None:
        task.release_buffers()
        if any(transfer.target for transfer in task.transfers):
            # These parts were in the output, whose bytes are arbitrary after a failed attempt.
            self._resolver.release_inputs(task)
            self._request_inputs(task)
        else:
            self.issue.add_task(task)
