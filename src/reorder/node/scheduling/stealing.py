"""Moves subtasks of slow blocks from a node whose executors are all busy to idle ones.

A built-in stage has no subtasks. Its blocks move whole, and only if it reduces an array in scratch.
A node offers work to a fixed set of peers, so that its connections stay few in a large cluster. A thief
leases the outputs and names nothing. A lost grant or result ends the epoch, and with it every grant.
A task whose executor has crashed moves in the same way, but to a node that the primary chooses.
See docs/internals/reuse.md.
"""

from collections.abc import Callable
from functools import partial

from msgspec import msgpack

from reorder.executor.messages import TaskResult
from reorder.node.context import EpochContext
from reorder.node.scheduling import costs
from reorder.node.scheduling.issue import IssueQueue
from reorder.node.scheduling.launch import NodeLaunch
from reorder.node.scheduling.link_load import LinkLoad
from reorder.node.scheduling.outcomes import has_finished_tiles
from reorder.node.scheduling.splitting import SplitBlock
from reorder.node.scheduling.states import (
    GRANTED,
    READY,
    RUNNING,
    WAITING,
)
from reorder.node.scheduling.subtasks import can_split_block
from reorder.node.scheduling.table import TaskTable
from reorder.node.scheduling.task import (
    BlockTask,
    StolenTask,
    Subtask,
    Task,
)
from reorder.node.transfer.resolver import BlockResolver
from reorder.node.transfer.unnamed_buffers import BufferExchange
from reorder.protocol.cluster import Member
from reorder.protocol.identifiers import RequestId
from reorder.protocol.stealing import (
    ExecutorCrash,
    WorkGrant,
    WorkOffer,
    WorkRefusal,
    WorkRequest,
    WorkResult,
)
from reorder.storage.interface import Buffer, StorageFullError

MAX_THIEVES = 32
RESTART_SECONDS = 0.1
"""What the replacement of a killed executor costs at least."""

GrantedTask = BlockTask | Subtask
MovableTask = GrantedTask | StolenTask

decode_result = msgpack.Decoder(TaskResult).decode


class WorkOwner:
    """The primary's side, for one epoch.

    Each grant ends in on_result once its outputs have arrived, in on_return if the task has to run here, or
    in on_crash if it was a further attempt of a crashed task and has crashed again.
    """

    def __init__(
        self,
        context: EpochContext,
        exchange: BufferExchange,
        issue: IssueQueue,
        table: TaskTable,
        on_result: Callable[[GrantedTask, TaskResult], None],
        on_return: Callable[[Task], None],
        on_crash: Callable[[GrantedTask, Member, ExecutorCrash], None],
    ) -> None:
        self._exchange = exchange
        self._on_result = on_result
        self._on_return = on_return
        self._on_crash = on_crash
        self._context = context
        self._issue = issue
        self._table = table
        members = context.view.members
        peer_count = min(MAX_THIEVES, len(members) - 1)
        offsets = [rank * len(members) // (peer_count + 1) for rank in range(1, (peer_count + 1) // 2 + 1)]
        self._unoffered_peers = {
            members[(context.index + sign * offset) % len(members)].address: None
            for offset in offsets
            for sign in (1, -1)
        }
        self.peers = set(self._unoffered_peers)
        """The relation is symmetric, so one connection serves the offers of both ends."""
        self._grants: dict[RequestId, tuple[GrantedTask, bool]] = {}
        """Each task that runs elsewhere, and WorkGrant.is_requested."""
        self._last_request_id = 0
        self.link = LinkLoad()

    def forget_peer(self, peer: str) -> bool:
        """Make no further offer to peer, unless it sends a request. Return whether it is one of the peers."""
        self._unoffered_peers.pop(peer, None)
        return peer in self.peers

    def handle_tick(self) -> None:
        for request_id in [key for key, (task, _) in self._grants.items() if task.is_cancelled]:
            del self._grants[request_id]
            self.link.close_grant(request_id)
        if not self._unoffered_peers or not (tasks := self._find_waiting_blocks()):
            return
        seconds = self._estimate_waiting_seconds(tasks)
        if seconds >= costs.get_min_split_seconds(tasks[0]) and self._plan_grant(tasks) is not None:
            while self._unoffered_peers:
                self._context.network.send(self._unoffered_peers.popitem()[0], WorkOffer(self._context.epoch))

    def handle_request(self, peer: str, squash_count: int) -> None:
        context, tasks = self._context, self._find_waiting_blocks()
        if not tasks or (task := self._open_grant(tasks)) is None:
            self._unoffered_peers[peer] = None
            context.network.send(peer, WorkRefusal(context.epoch))
            return
        self.grant_task(peer, task, squash_count, is_requested=True)

    def grant_task(self, peer: str, task: GrantedTask, squash_count: int, is_requested: bool) -> None:
        """Have peer run task, whose outputs must be allocated."""
        grant = self.make_grant(task, squash_count, len(task.crashed_members) > 1)
        grant.is_requested = is_requested
        self._grants[grant.request_id] = task, is_requested
        self.link.open_grant(grant.request_id, costs.count_moved_bytes(task.stage, task.block))
        task.set_state(GRANTED)
        self._context.network.send(peer, grant)

    def allocate_request_id(self) -> RequestId:
        self._last_request_id += 1
        return RequestId(self._last_request_id)

    def make_grant(self, task: MovableTask, squash_count: int, has_payloads: bool) -> WorkGrant:
        launch, request_id = task.launch, self.allocate_request_id()
        is_block = task.stage is launch.descriptor.stages[task.key[1]]
        tiles = task.block if is_block else task.stage.loop.get_tile_ranges(task.block)
        grant = WorkGrant(self._context.epoch, request_id, launch.command, task.key[1], tiles, squash_count)
        if has_payloads:
            grant.payloads = {key: data for key, data in launch.payloads.items() if data is not None}
        return grant

    def handle_answer(self, peer: str, answer: WorkResult) -> None:
        if answer.result is None and peer in self.peers:
            self._unoffered_peers[peer] = None
        task, is_requested = self._grants.pop(answer.request_id, (None, False))
        if task is None or task.is_cancelled or answer.outputs is None:
            self.link.close_grant(answer.request_id)
        if task is None or task.is_cancelled:
            if answer.outputs is not None:
                self._exchange.release_lease(peer, answer.outputs)
        elif answer.crash is not None and not is_requested:
            task.set_state(WAITING)
            member = next(member for member in self._context.view.members if member.address == peer)
            self._on_crash(task, member, answer.crash)
        else:
            # A cancellation of task must not release what another process still writes to.
            buffers, task.output_buffers = task.output_buffers, []
            finish_task = partial(self._finish_task, task, answer, buffers)
            if answer.outputs is None:
                finish_task(True)
            else:
                self._exchange.fill_buffers(peer, answer.outputs, buffers, finish_task)

    def _finish_task(
        self, task: GrantedTask, answer: WorkResult, buffers: list[Buffer], is_valid: bool
    ) -> None:
        self.link.close_grant(answer.request_id, answer.seconds if is_valid else None)
        if task.is_cancelled or not self._context.is_current:
            self._context.release_buffers(buffers)
            return
        task.output_buffers = buffers
        task.set_state(WAITING)
        if not is_valid and task.crashed_members:
            # The task is not the cause of its crashes. It stays open until the new epoch replays it.
            self._context.request_epoch("the result of a task that crashed here could not be received")
        elif answer.result is None or not is_valid:
            self._on_return(task)
        else:
            if self._context.member in task.crashed_members:
                self._context.health.record_failure(answer.seconds + RESTART_SECONDS)
            task.seconds = answer.seconds
            self._context.tree.statistics["tasks_stolen"] += task.tile_count
            self._on_result(task, decode_result(answer.result))

    def _find_waiting_blocks(self) -> list[BlockTask]:
        return [
            task
            for task in self._issue.ready
            if task.key[1] in task.launch.costs
            and isinstance(task, BlockTask)
            and task.state is READY
            and not task.launch.command.side_effects
            and (not task.stage.per_tile or can_split_block(task.stage, task.tile_count))
        ]

    def _estimate_waiting_seconds(self, tasks: list[BlockTask]) -> float:
        return sum(
            (task.tile_count if task not in self._table.splits else self._table.splits[task].pending_count)
            * task.launch.costs[task.key[1]].tile_seconds
            for task in tasks
        )

    def _plan_grant(self, tasks: list[BlockTask]) -> GrantedTask | None:
        """Return the next part of the waiting tasks, if a peer would deliver it before this node could.

        A queue on the link that is longer than one running time adds no throughput. Refusing it bounds the
        loss if the estimate of the running time is too high.
        """
        oldest = min(tasks)
        cost = oldest.launch.costs[oldest.key[1]]
        task: GrantedTask = oldest
        if oldest.stage.per_tile:
            task = (self._table.splits.get(oldest) or SplitBlock(oldest)).plan_subtask(cost)
        seconds = task.tile_count * cost.tile_seconds
        other_seconds = self._estimate_waiting_seconds(tasks) - seconds
        # The running tasks are assumed to be half finished.
        start_delay = seconds / 2 + other_seconds / self._context.member.executor_count
        is_faster = (
            costs.exceeds_transfer_seconds(task, cost)
            and self.link.estimate_seconds() <= seconds
            and self.link.estimate_seconds(costs.count_moved_bytes(task.stage, task.block)) <= start_delay
        )
        return task if is_faster else None

    def _open_grant(self, tasks: list[BlockTask]) -> GrantedTask | None:
        if (task := self._plan_grant(tasks)) is None:
            return None
        block_task = task.parent if isinstance(task, Subtask) else task
        try:
            task.allocate_outputs()
            if isinstance(task, Subtask):
                self._table.split_block(block_task)
        except StorageFullError:
            task.release_buffers()
            block_task.release_buffers()
            return None
        self._issue.remove_task(block_task)
        if isinstance(task, Subtask):
            self._table.open_subtask(self._table.splits[block_task], task)
        return task


class WorkThief:
    """The idle node's side, for one epoch. It has at most one request open."""

    def __init__(
        self,
        context: EpochContext,
        exchange: BufferExchange,
        resolver: BlockResolver,
        issue: IssueQueue,
        table: TaskTable,
    ) -> None:
        self._exchange = exchange
        self._context = context
        self._resolver = resolver
        self._issue = issue
        self._table = table
        self._offers: dict[str, None] = {}
        self._requested_peer: str | None = None

    def handle_offer(self, peer: str) -> None:
        if self._context.held_shards:  # Otherwise this node is being drained.
            self._offers[peer] = None

    def handle_refusal(self, peer: str) -> None:
        self._offers.pop(peer, None)
        if peer == self._requested_peer:
            self._requested_peer = None

    def request_work(self) -> None:
        if self._offers and self._requested_peer is None and self.has_idle_executor():
            self._requested_peer = next(iter(self._offers))
            self._context.network.send(self._requested_peer, WorkRequest(self._context.epoch))

    def has_idle_executor(self) -> bool:
        """Return whether one is left after the ready tasks and the stolen ones that wait for inputs."""
        return self._issue.get_oldest_task() is None and self._issue.idle_count > sum(
            isinstance(task, StolenTask) and task.state is not RUNNING for task in self._table.tasks
        )

    def handle_grant(
        self, peer: str, grant: WorkGrant, payloads: dict[bytes, bytes], squash_count: int
    ) -> StolenTask | None:
        """Return the subtask, unless this node has not received the same commands as its primary."""
        context = self._context
        if grant.is_requested:
            self._requested_peer = None
        payloads = grant.payloads or payloads
        if grant.squash_count != squash_count or not payloads.keys() >= set(grant.launch.digests):
            context.network.send(peer, WorkResult(context.epoch, grant.request_id))
            self._offers.pop(peer, None)
            return None
        launch = NodeLaunch(grant.launch, payloads, context, self._resolver)
        return StolenTask(launch, peer, grant)

    def return_result(self, subtask: StolenTask, result: TaskResult) -> None:
        context = self._context
        answer = WorkResult(context.epoch, subtask.request_id, msgpack.encode(result), subtask.seconds)
        if has_finished_tiles(result):
            buffers, subtask.output_buffers = subtask.output_buffers, []
            memories = [context.store.get_memory(buffer) for buffer in buffers]
            answer.outputs = self._exchange.lease_buffers(buffers, memories)
        self._table.end_task(subtask)
        context.network.send(subtask.peer, answer)
