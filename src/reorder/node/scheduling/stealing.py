"""Moves subtasks of slow blocks from a node whose executors are all busy to idle ones. See docs/reuse.md.

A node offers work to a fixed set of peers, so that its connections stay few in a large cluster. A thief
sends the outputs back and names nothing. A lost grant or result ends the epoch, and with it every grant.
"""

from collections.abc import Iterator
from functools import partial

import numpy as np
from msgspec import Struct, msgpack

from reorder.executor.messages import TaskResult
from reorder.node.context import EpochContext
from reorder.node.scheduling import costs
from reorder.node.scheduling.issue import IssueQueue
from reorder.node.scheduling.launch import NodeLaunch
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
)
from reorder.node.transfer.resolver import BlockResolver
from reorder.protocol.fragments import FragmentAssembler, iterate_fragments
from reorder.protocol.identifiers import RequestId
from reorder.protocol.stealing import WorkGrant, WorkOffer, WorkOutput, WorkRefusal, WorkRequest, WorkResult
from reorder.storage.interface import Buffer, StorageFullError

MAX_THIEVES = 32

_decode_result = msgpack.Decoder(TaskResult).decode


class _RemoteSubtask:
    def __init__(self, subtask: Subtask) -> None:
        self.subtask = subtask
        self.assembler = FragmentAssembler(sum(buffer.nbytes for buffer in subtask.output_buffers))
        self.answer: WorkResult | None = None


class WorkOwner:
    """The primary's side, for one epoch."""

    def __init__(self, context: EpochContext, issue: IssueQueue, table: TaskTable) -> None:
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
        self._peers = set(self._unoffered_peers)
        """The relation is symmetric, so one connection serves the offers of both ends."""
        self._remote_subtasks: dict[RequestId, _RemoteSubtask] = {}
        self._last_request_id = 0

    def forget_peer(self, peer: str) -> bool:
        """Make no further offer to peer, unless it sends a request. Return whether it is one of the peers."""
        self._unoffered_peers.pop(peer, None)
        return peer in self._peers

    def handle_tick(self) -> None:
        for request_id in [
            key for key, remote in self._remote_subtasks.items() if remote.subtask.is_cancelled
        ]:
            del self._remote_subtasks[request_id]
        if not self._unoffered_peers or not (tasks := self._find_waiting_blocks()):
            return
        seconds = sum(
            (task.tile_count if task not in self._table.splits else self._table.splits[task].pending_count)
            * task.launch.costs[task.key[1]].tile_seconds
            for task in tasks
        )
        if seconds >= costs.MIN_SPLIT_SECONDS and self._plan_subtask(min(tasks)) is not None:
            while self._unoffered_peers:
                self._context.network.send(self._unoffered_peers.popitem()[0], WorkOffer(self._context.epoch))

    def handle_request(self, peer: str, squash_count: int) -> None:
        context, tasks = self._context, self._find_waiting_blocks()
        if not tasks or (subtask := self._open_subtask(min(tasks))) is None:
            self._unoffered_peers[peer] = None
            context.network.send(peer, WorkRefusal(context.epoch))
            return
        self._last_request_id += 1
        request_id = RequestId(self._last_request_id)
        self._remote_subtasks[request_id] = _RemoteSubtask(subtask)
        subtask.set_state(GRANTED)
        tile_ranges = subtask.stage.loop.get_tile_ranges(subtask.block)
        grant = WorkGrant(
            context.epoch, request_id, subtask.launch.command, subtask.key[1], tile_ranges, squash_count
        )
        context.network.send(peer, grant)

    def handle_answer(self, peer: str, message: WorkOutput | WorkResult) -> tuple[Subtask, TaskResult] | None:
        """Return a subtask and its result once both have arrived."""
        if isinstance(message, WorkResult) and message.result is None:
            self._unoffered_peers[peer] = None
        remote = self._remote_subtasks.get(message.request_id)
        if remote is None or remote.subtask.is_cancelled:
            return None
        subtask = remote.subtask
        if isinstance(message, WorkOutput):
            memory = self._context.store.get_memory(subtask.output_buffers[message.output_index])
            remote.assembler.add_fragment(memory, message.offset, message.data)
        else:
            remote.answer = message
        if (answer := remote.answer) is None or (answer.output_bytes and remote.assembler.missing_bytes):
            return None
        del self._remote_subtasks[message.request_id]
        subtask.set_state(WAITING)
        if answer.result is None:
            subtask.release_buffers()
            self._issue.add_task(subtask)
            return None
        subtask.seconds = answer.seconds
        self._context.tree.statistics["tasks_stolen"] += subtask.tile_count
        return subtask, _decode_result(answer.result)

    def _find_waiting_blocks(self) -> list[BlockTask]:
        return [
            task
            for task in self._issue.ready
            if task.key[1] in task.launch.costs
            and isinstance(task, BlockTask)
            and task.state is READY
            and not task.launch.command.side_effects
            and can_split_block(task.stage, task.tile_count)
        ]

    def _plan_subtask(self, task: BlockTask) -> Subtask | None:
        cost = task.launch.costs[task.key[1]]
        subtask = (self._table.splits.get(task) or SplitBlock(task)).plan_subtask(cost)
        return subtask if costs.exceeds_transfer_seconds(subtask, cost) else None

    def _open_subtask(self, task: BlockTask) -> Subtask | None:
        if (subtask := self._plan_subtask(task)) is None:
            return None
        try:
            subtask.allocate_outputs()
            split = self._table.split_block(task)
        except StorageFullError:
            subtask.release_buffers()
            task.release_buffers()
            return None
        self._issue.remove_task(task)
        self._table.open_subtask(split, subtask)
        return subtask


class WorkThief:
    """The idle node's side, for one epoch. It has at most one request open."""

    def __init__(
        self, context: EpochContext, resolver: BlockResolver, issue: IssueQueue, table: TaskTable
    ) -> None:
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
        if self._offers and self._requested_peer is None and self._issue.get_oldest_task() is None:
            waiting_count = sum(
                isinstance(task, StolenTask) and task.state is not RUNNING for task in self._table.tasks
            )
            if self._issue.idle_count > waiting_count:
                self._requested_peer = next(iter(self._offers))
                self._context.network.send(self._requested_peer, WorkRequest(self._context.epoch))

    def handle_grant(
        self, peer: str, grant: WorkGrant, payloads: dict[bytes, bytes], squash_count: int
    ) -> StolenTask | None:
        """Return the subtask, unless this node has not received the same commands as its primary."""
        context = self._context
        self._requested_peer = None
        if grant.squash_count != squash_count or not payloads.keys() >= set(grant.launch.digests):
            context.network.send(peer, WorkResult(context.epoch, grant.request_id))
            self._offers.pop(peer, None)
            return None
        launch = NodeLaunch(grant.launch, payloads, context, self._resolver)
        return StolenTask(launch, grant.stage_index, grant.tile_ranges, peer, grant.request_id)

    def return_result(self, subtask: StolenTask, result: TaskResult) -> None:
        context, peer, request_id = self._context, subtask.peer, subtask.request_id
        buffers: list[Buffer] = []
        if has_finished_tiles(result):
            buffers, subtask.output_buffers = subtask.output_buffers, []
        output_bytes = sum(buffer.nbytes for buffer in buffers)
        answer = WorkResult(context.epoch, request_id, msgpack.encode(result), subtask.seconds, output_bytes)
        self._table.end_task(subtask)
        context.network.send_bulk(
            peer, self._iterate_messages(answer, buffers), partial(context.release_buffers, buffers)
        )

    def _iterate_messages(self, answer: WorkResult, buffers: list[Buffer]) -> Iterator[Struct]:
        for index, buffer in enumerate(buffers):
            values = np.frombuffer(self._context.store.get_memory(buffer), np.uint8)
            for offset, data in iterate_fragments(values) if buffer.nbytes else ():
                yield WorkOutput(answer.epoch, answer.request_id, index, offset, data)
        yield answer
