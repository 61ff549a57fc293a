"""Runs a second copy of a task whose executor is blocked or starved, on another host. The first result wins.

A task that has a core all the time gets no backup, however long it runs: a copy could not overtake it.
See journal/decisions/stragglers.md.
"""

from collections import OrderedDict
from collections.abc import Callable
from functools import partial

from reorder.executor.messages import TaskResult
from reorder.node.context import EpochContext
from reorder.node.scheduling import costs
from reorder.node.scheduling.actions import Tick
from reorder.node.scheduling.issue import IssueQueue
from reorder.node.scheduling.outcomes import is_error
from reorder.node.scheduling.states import DETACHED, RUNNING
from reorder.node.scheduling.stealing import MovableTask, WorkOwner, WorkThief, decode_result
from reorder.node.scheduling.table import TaskTable
from reorder.node.scheduling.task import Attempt, StolenTask, Task
from reorder.node.transfer.unnamed_buffers import BufferExchange
from reorder.protocol.identifiers import RequestId, SequenceNumber
from reorder.protocol.stealing import BackupCancel, BackupOffer, BackupRequest, WorkResult
from reorder.storage.interface import Buffer, StorageFullError

MIN_BACKUP_SECONDS = 0.2
MAX_CPU_SHARE = 0.5
"""An executor that got more of a core between two checks is neither blocked nor starved."""
CHECK_GROWTH_FACTOR = 1.25
"""Of the running time, from one check to the next."""
OFFERS_PER_CHECK = 3
STRAGGLER_FACTOR = 2
"""A peer takes a backup if the task has run this many times as long as its own slowest one of the stage."""
UNCOMPARED_SECONDS = 5.0
"""A peer that has finished no task of the stage takes a backup after this running time."""
MAX_DELAY_FACTOR = 8
"""Each backup that loses doubles both limits for the later tasks of this node, up to this factor."""
REPLACEMENT_FACTOR = 8
"""A backup can hang too. It is replaced once the running time of the task has grown by this factor."""
FAILURE_FACTOR = 2.5
"""An attempt that has run this many times as long as its backup counts against the health of this node."""
MAX_RECORDED_STAGES = 256


class _Straggler:
    """An attempt that has reached MIN_BACKUP_SECONDS, and its backup."""

    def __init__(self, task: MovableTask, attempt: Attempt, now: float, cpu_seconds: float) -> None:
        self.task = task
        """The open task that attempt runs, or that waits for attempt because it is DETACHED."""
        self.attempt = attempt
        self.sample = (now, cpu_seconds)
        self.moved_bytes = costs.count_moved_bytes(task.stage, task.block)
        self.offer_id: RequestId | None = None
        self.backup: tuple[str, RequestId] | None = None
        """The peer and the grant, until its outputs have arrived."""
        self.grant_seconds = 0.0
        self.grant_count = 0
        self.error_hosts: dict[int, set[str]] = {}
        """By tile: where a backup has raised."""


class BackupScheduler:
    """Both sides, for one epoch. on_result takes a task whose backup has won, as if it had run here."""

    def __init__(
        self,
        context: EpochContext,
        exchange: BufferExchange,
        issue: IssueQueue,
        table: TaskTable,
        owner: WorkOwner,
        thief: WorkThief,
        on_result: Callable[[MovableTask, TaskResult], None],
    ) -> None:
        self._context = context
        self._exchange = exchange
        self._issue = issue
        self._table = table
        self._owner = owner
        self._thief = thief
        self._on_result = on_result
        self._hosts = {
            member.address: member.host
            for member in context.view.members
            if member.address in owner.peers and member.host != context.member.host
        }
        """By the address of each peer that can run a backup."""
        self._offer_count = context.index
        self._delay_factor = 1
        self._now = 0.0
        self.stragglers: dict[Attempt, _Straggler] = {}
        self._tile_seconds: OrderedDict[tuple[SequenceNumber, int], float] = OrderedDict()
        """By sequence number and stage: the highest running time per tile of this node's attempts."""

    def forget_peer(self, peer: str) -> None:
        self._hosts.pop(peer, None)

    # The peer's side

    def record_attempt(self, task: Task, seconds: float) -> None:
        key, tile_seconds = task.key[:2], seconds / (task.tile_count or 1)
        if tile_seconds > self._tile_seconds.get(key, -1.0):
            self._tile_seconds[key] = tile_seconds
            if len(self._tile_seconds) > MAX_RECORDED_STAGES:
                self._tile_seconds.popitem(last=False)

    def handle_offer(self, peer: str, offer: BackupOffer) -> None:
        tile_seconds = self._tile_seconds.get((offer.sequence, offer.stage_index))
        min_seconds = (
            UNCOMPARED_SECONDS if tile_seconds is None else STRAGGLER_FACTOR * tile_seconds * offer.tile_count
        )
        if offer.seconds >= min_seconds and self._context.held_shards and self._thief.has_idle_executor():
            self._context.network.send(peer, BackupRequest(offer.epoch, offer.offer_id))

    def handle_cancel(self, peer: str, cancel: BackupCancel) -> None:
        for task in list(self._table.tasks):
            if type(task) is StolenTask and (task.peer, task.request_id) == (peer, cancel.request_id):
                self._table.cancel_task(task)

    # The straggler's side

    def handle_tick(self, tick: Tick) -> None:
        self._now = tick.now
        for slot, cpu_seconds in tick.cpu_seconds.items() if self._hosts else ():
            running_task = self._issue.running[slot]
            attempt = running_task.attempt
            if (straggler := self.stragglers.get(attempt)) is not None:
                self._check_straggler(straggler, cpu_seconds)
            elif tick.now - attempt.start_time >= MIN_BACKUP_SECONDS / 2 and (
                task := _find_open_task(running_task)
            ):
                self.stragglers[attempt] = _Straggler(task, attempt, tick.now, cpu_seconds)

    def _check_straggler(self, straggler: _Straggler, cpu_seconds: float) -> None:
        task, (sample_time, sample_cpu_seconds) = straggler.task, straggler.sample
        seconds, start_time = self._now - straggler.attempt.start_time, straggler.attempt.start_time
        if seconds < max(MIN_BACKUP_SECONDS, CHECK_GROWTH_FACTOR * (sample_time - start_time)):
            return
        straggler.sample, straggler.offer_id = (self._now, cpu_seconds), None
        # Each open offer may become a backup, whose bytes cross the same link.
        others = [item for item in self.stragglers.values() if item.backup or item.offer_id]
        moved_bytes = sum(item.moved_bytes for item in {straggler, *others})
        if (
            cpu_seconds - sample_cpu_seconds > MAX_CPU_SHARE * (self._now - sample_time)
            or seconds < self._owner.link.estimate_seconds(moved_bytes)
            or (straggler.backup is not None and seconds < REPLACEMENT_FACTOR * straggler.grant_seconds)
        ):
            return
        straggler.offer_id = self._owner.allocate_request_id()
        offer = BackupOffer(
            self._context.epoch,
            straggler.offer_id,
            *task.key[:2],
            task.tile_count,
            seconds / self._delay_factor,
        )
        used_hosts = set().union(*straggler.error_hosts.values())
        if straggler.backup is not None:
            used_hosts.add(self._hosts.get(straggler.backup[0], ""))
        peers = [peer for peer, host in self._hosts.items() if host not in used_hosts]
        for _ in range(min(OFFERS_PER_CHECK, len(peers))):
            self._offer_count += 1
            self._context.network.send(peers[self._offer_count % len(peers)], offer)

    def handle_request(self, peer: str, request: BackupRequest, squash_count: int) -> None:
        for straggler in self.stragglers.values():
            if straggler.offer_id == request.offer_id and self._is_open(straggler) and peer in self._hosts:
                self._cancel_backup(straggler)
                grant = self._owner.make_grant(straggler.task, squash_count, straggler.grant_count > 0)
                grant.is_requested, grant.is_backup = False, True
                straggler.offer_id, straggler.backup = None, (peer, grant.request_id)
                straggler.grant_seconds = self._now - straggler.attempt.start_time
                straggler.grant_count += 1
                self._context.tree.statistics["backups_started"] += 1
                self._context.network.send(peer, grant)

    def handle_answer(self, peer: str, answer: WorkResult) -> bool:
        """Return whether answer is that of an open backup."""
        backup = (peer, answer.request_id)
        straggler = next((item for item in self.stragglers.values() if item.backup == backup), None)
        if straggler is None:
            return False
        result = None if answer.result is None else decode_result(answer.result)
        buffers: list[Buffer] = []
        finish_backup = partial(self._finish_backup, straggler, peer, answer, result, buffers)
        is_accepted = result is not None and self._can_accept(straggler, peer, result)
        if answer.outputs is None:
            finish_backup(is_accepted)
        elif is_accepted and self._allocate_outputs(straggler.task, buffers):
            self._exchange.fill_buffers(peer, answer.outputs, buffers, finish_backup)
        else:
            self._exchange.release_lease(peer, answer.outputs)
            finish_backup(False)
        return True

    def _can_accept(self, straggler: _Straggler, peer: str, result: TaskResult) -> bool:
        """The cause of an error may be the peer's host, so it counts once two hosts agree on the tile."""
        if not is_error(result):
            return True
        hosts = straggler.error_hosts.setdefault(result.tile, set())
        if peer in self._hosts:
            hosts.add(self._hosts[peer])
        return len(hosts) > 1

    def _allocate_outputs(self, task: Task, buffers: list[Buffer]) -> bool:
        try:
            for nbytes in task.get_output_sizes():
                buffers.append(self._context.store.allocate(nbytes))
        except StorageFullError:
            return False
        return True

    def _finish_backup(
        self,
        straggler: _Straggler,
        peer: str,
        answer: WorkResult,
        result: TaskResult | None,
        buffers: list[Buffer],
        is_valid: bool,
    ) -> None:
        if straggler.backup == (peer, answer.request_id):
            straggler.backup = None
        if result is None or not (is_valid and self._is_open(straggler)):
            self._context.release_buffers(buffers)
            return
        task, self._delay_factor = straggler.task, 1
        if (seconds := self._now - straggler.attempt.start_time) >= FAILURE_FACTOR * answer.seconds:
            self._context.health.record_failure(seconds)
        self._table.abandon_attempts(task)
        task.release_buffers()  # A task that only waited has outputs if parts of a shuffle arrived in them.
        task.output_buffers, task.seconds = buffers, answer.seconds
        self._context.tree.statistics["backups_won"] += 1
        self._on_result(task, result)

    def close_stragglers(self) -> None:
        """Cancel the backups of the attempts that have ended, whose inputs may be freed from now on."""
        for straggler in [item for item in self.stragglers.values() if not self._is_open(item)]:
            del self.stragglers[straggler.attempt]
            if straggler.backup is not None and not straggler.task.is_cancelled:
                self._delay_factor = min(2 * self._delay_factor, MAX_DELAY_FACTOR)
            self._cancel_backup(straggler)

    def _cancel_backup(self, straggler: _Straggler) -> None:
        if straggler.backup is not None:
            (peer, request_id), straggler.backup = straggler.backup, None
            self._context.network.send(peer, BackupCancel(self._context.epoch, request_id))

    def _is_open(self, straggler: _Straggler) -> bool:
        running_task = self._issue.running.get(straggler.attempt.slot)
        return (
            self._context.is_current
            and running_task is not None
            and running_task.attempt is straggler.attempt
            and _find_open_task(running_task) is straggler.task
        )


def _may_have_effects(task: Task) -> bool:
    """A launch with effects also has stages that only read, such as the shuffle before a write."""
    return task.launch.command.side_effects and task.stage.kernel is not None and not task.stage.is_confined


def _find_open_task(running_task: Task) -> MovableTask | None:
    """Return the task that a backup of running_task would complete, unless it must not have one."""
    task = running_task.attempt.waiting_task if running_task.state is DETACHED else running_task
    if (
        running_task.state not in (RUNNING, DETACHED)
        or not isinstance(task, MovableTask)
        or task.is_cancelled
        or _may_have_effects(task)
        or (type(task) is StolenTask and task.is_backup)
    ):
        return None
    return task
