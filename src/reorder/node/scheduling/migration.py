"""Moves kept results to the new primary of their shard, after a drain or a rebalancing.

See docs/internals/reuse.md.
The new primary requests one result at a time, and starts no task of the shard before it has the last. Any
message that is lost ends the epoch, and the results that had not moved are then computed again.
"""

from collections.abc import Callable
from functools import partial
from math import inf, prod

from reorder.node.context import EpochContext
from reorder.node.scheduling.issue import IssueQueue
from reorder.node.scheduling.reuse import KeptResult, KeptResults, decode_cached_result, encode_cached_result
from reorder.node.scheduling.states import (
    CANCELLED,
    DETACHED,
    STOPPING,
)
from reorder.node.scheduling.table import TaskTable
from reorder.node.scheduling.task import (
    BlockTask,
    Task,
    find_block_task,
)
from reorder.node.transfer.unnamed_buffers import BufferExchange
from reorder.protocol.cluster import View
from reorder.protocol.grid import get_region_shape
from reorder.protocol.messages import Location
from reorder.protocol.result_transfer import ResultHeader, ResultRequest, ResultsExhausted
from reorder.storage.interface import Buffer, StorageFullError


class _OutgoingResult:
    def __init__(
        self, peer: str, request: ResultRequest, record: bytes, squash_count: int, buffers: list[Buffer]
    ) -> None:
        self.peer = peer
        self.request = request
        self.record = record
        self.squash_count = squash_count
        self.buffers = buffers
        self.memories: list[memoryview] = []


def _is_transfer_profitable(cached: KeptResult, buffers: list[Buffer], link_rate: float) -> bool:
    """On a slow link, running a task again can be faster. One that may have side effects must not."""
    tile_count = prod(get_region_shape(cached.block[1]))
    running_seconds = cached.cost.tile_seconds * tile_count if cached.cost else 0.0
    byte_count = sum(buffer.nbytes for buffer in buffers)
    return link_rate == inf or not cached.is_reproducible or byte_count <= link_rate * running_seconds


class ResultSender:
    """The previous primary's side, for one epoch."""

    def __init__(
        self, context: EpochContext, exchange: BufferExchange, issue: IssueQueue, cache: KeptResults
    ) -> None:
        self._exchange = exchange
        self._context = context
        self._issue = issue
        self._cache = cache
        self._requests: dict[str, ResultRequest] = {}
        self._stopping_tasks: list[Task] = []
        """Tasks of moved shards. The finished tiles of their blocks are cached once they have ended."""

    def handle_request(self, peer: str, request: ResultRequest) -> None:
        self._requests[peer] = request
        for task in self._issue.running.values():
            if task.is_cancelled and (owner := find_block_task(task)) and owner.shard in request.shards:
                if task.state is DETACHED and not task.launch.command.side_effects:  # See ResultAdopter.
                    task.set_state(STOPPING)
                self._stopping_tasks.append(task)

    def answer_requests(self, squash_count: int) -> None:
        while self._requests and all(
            task.state is CANCELLED or task.attempt.is_exit_overdue for task in self._stopping_tasks
        ):
            self._stopping_tasks.clear()
            peer, request = self._requests.popitem()
            if (taken := self._cache.take_result(set(request.shards))) is None:
                self._context.network.send(peer, ResultsExhausted(request.epoch))
            elif not _is_transfer_profitable(*taken, self._context.get_link_rate()):
                self._context.release_buffers(taken[1])
                self._requests[peer] = request
            else:
                cached, buffers = taken
                record = encode_cached_result(cached)
                self._open_next_buffer(_OutgoingResult(peer, request, record, squash_count, buffers))

    def _open_next_buffer(self, outgoing: _OutgoingResult) -> None:
        context = self._context
        if len(outgoing.memories) < len(outgoing.buffers):
            buffer = outgoing.buffers[len(outgoing.memories)]
            context.store.open_memory(buffer, partial(self._add_memory, outgoing))
        else:
            outputs = self._exchange.lease_buffers(outgoing.buffers, outgoing.memories)
            header = ResultHeader(context.epoch, outgoing.record, outputs, outgoing.squash_count)
            context.network.send(outgoing.peer, header)

    def _add_memory(self, outgoing: _OutgoingResult, memory: memoryview | None) -> None:
        if memory is None or not self._context.is_current:
            self._context.release_buffers(outgoing.buffers)
            self._requests[outgoing.peer] = outgoing.request
        else:
            outgoing.memories.append(memory)
            self._open_next_buffer(outgoing)


class ResultReceiver:
    """The new primary's side, for one epoch."""

    def __init__(
        self,
        context: EpochContext,
        exchange: BufferExchange,
        previous_view: View | None,
        table: TaskTable,
        cache: KeptResults,
        get_squash_count: Callable[[], int],
    ) -> None:
        self._exchange = exchange
        self._get_squash_count = get_squash_count
        self._context = context
        self._table = table
        self._cache = cache
        self.shards_by_peer = _find_moved_shards(context, previous_view)
        """The previous primaries that may have further results."""
        self._waiting_tasks: dict[str, list[BlockTask]] = {}
        self._idle_peers = list(self.shards_by_peer)
        self.request_results()

    def request_results(self) -> None:
        while self._idle_peers:
            peer = self._idle_peers.pop()
            self._context.network.send(peer, ResultRequest(self._context.epoch, self.shards_by_peer[peer]))

    def delay_task(self, task: BlockTask) -> bool:
        """Return whether task now waits for the results of its shard."""
        for peer, shards in self.shards_by_peer.items():
            if task.shard in shards:
                self._waiting_tasks.setdefault(peer, []).append(task)
                return True
        return False

    def handle_answer(self, peer: str, message: ResultHeader | ResultsExhausted) -> None:
        if isinstance(message, ResultsExhausted):
            del self.shards_by_peer[peer]
            self._table.resolved += self._waiting_tasks.pop(peer, ())
            return
        buffers: list[Buffer] = []
        finish_result = partial(self._finish_result, peer, message, buffers)
        try:
            for source in message.outputs.sources:
                nbytes = source.nbytes if isinstance(source, Location) else len(source)
                buffers.append(self._context.store.allocate(nbytes))
        except StorageFullError:
            self._exchange.release_lease(peer, message.outputs)
            finish_result(False)
        else:
            self._exchange.fill_buffers(peer, message.outputs, buffers, finish_result)

    def _finish_result(self, peer: str, header: ResultHeader, buffers: list[Buffer], is_valid: bool) -> None:
        if is_valid and buffers and header.squash_count == self._get_squash_count():
            self._cache.insert_result(decode_cached_result(header.record), buffers)
        self._context.release_buffers(buffers)
        self._idle_peers.append(peer)


def _find_moved_shards(context: EpochContext, previous_view: View | None) -> dict[str, list[int]]:
    """Return the shards whose primary this node has become, by the address of their previous one.

    Without the view of the previous epoch, that can be any other present or former holder.
    A peer whose link has just failed is omitted: the wait for it delays the report of the repair, without
    which the leader cannot evict it.
    """
    view = context.view
    shards_by_peer: dict[str, list[int]] = {}
    for shard in context.primary_shards:
        if previous_view is not None and previous_view.epoch == view.epoch - 1:
            indices = previous_view.shards[shard].holders[:1] if shard < len(previous_view.shards) else ()
            members = [previous_view.members[index] for index in indices]
        else:
            indices = view.shards[shard].holders + view.shards[shard].former_holders
            members = [view.members[index] for index in indices if view.epoch > 1]
        for member in members:
            if (
                member != context.member
                and member in view.members
                and member.address not in context.unreachable_peers
            ):
                shards_by_peer.setdefault(member.address, []).append(shard)
    return shards_by_peer
