"""Moves kept results to the new primary of their shard, after a drain or a rebalancing. See docs/reuse.md.

The new primary requests one result at a time, and starts no task of the shard before it has the last. Any
message that is lost ends the epoch, and the results that had not moved are then computed again.
"""

from collections.abc import Iterator
from functools import partial

import numpy as np
from msgspec import Struct

from reorder.node.context import EpochContext
from reorder.node.scheduling.issue import IssueQueue
from reorder.node.scheduling.reuse import ResultCache, decode_cached_result, encode_cached_result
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
from reorder.protocol.cluster import View
from reorder.protocol.fragments import FragmentAssembler, iterate_fragments
from reorder.protocol.result_transfer import ResultFragment, ResultHeader, ResultRequest, ResultsExhausted
from reorder.storage.interface import Buffer, StorageFullError


class _OutgoingResult:
    def __init__(
        self, peer: str, request: ResultRequest, header: ResultHeader, buffers: list[Buffer]
    ) -> None:
        self.peer = peer
        self.request = request
        self.header = header
        self.buffers = buffers
        self.memories: list[memoryview] = []


class ResultSender:
    """The previous primary's side, for one epoch."""

    def __init__(self, context: EpochContext, issue: IssueQueue, cache: ResultCache) -> None:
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
                if task.state is DETACHED:
                    task.set_state(STOPPING)
                self._stopping_tasks.append(task)

    def answer_requests(self, squash_count: int) -> None:
        while self._requests and all(task.state is CANCELLED for task in self._stopping_tasks):
            self._stopping_tasks.clear()
            peer, request = self._requests.popitem()
            if (taken := self._cache.take_result(set(request.shards))) is None:
                self._context.network.send(peer, ResultsExhausted(request.epoch))
            else:
                cached, buffers = taken
                sizes = [buffer.nbytes for buffer in buffers]
                header = ResultHeader(request.epoch, encode_cached_result(cached), sizes, squash_count)
                self._open_next_buffer(_OutgoingResult(peer, request, header, buffers))

    def _open_next_buffer(self, outgoing: _OutgoingResult) -> None:
        context = self._context
        if len(outgoing.memories) < len(outgoing.buffers):
            buffer = outgoing.buffers[len(outgoing.memories)]
            context.store.open_memory(buffer, partial(self._add_memory, outgoing))
        else:
            on_done = partial(context.release_buffers, outgoing.buffers)
            context.network.send_bulk(outgoing.peer, _iterate_messages(outgoing), on_done)

    def _add_memory(self, outgoing: _OutgoingResult, memory: memoryview | None) -> None:
        if memory is None or not self._context.is_current:
            self._context.release_buffers(outgoing.buffers)
            self._requests[outgoing.peer] = outgoing.request
        else:
            outgoing.memories.append(memory)
            self._open_next_buffer(outgoing)


def _iterate_messages(outgoing: _OutgoingResult) -> Iterator[Struct]:
    yield outgoing.header
    for index, memory in enumerate(outgoing.memories):
        for offset, data in iterate_fragments(np.frombuffer(memory, np.uint8)) if len(memory) else ():
            yield ResultFragment(outgoing.header.epoch, index, offset, data)


class _IncomingResult:
    def __init__(self, header: ResultHeader) -> None:
        self.header = header
        self.assembler = FragmentAssembler(sum(header.output_sizes))
        self.buffers: list[Buffer] = []
        """Empty if the store has no space for the result."""


class ResultReceiver:
    """The new primary's side, for one epoch."""

    def __init__(
        self, context: EpochContext, previous_view: View | None, table: TaskTable, cache: ResultCache
    ) -> None:
        self._context = context
        self._table = table
        self._cache = cache
        self.shards_by_peer = _find_moved_shards(context, previous_view) if previous_view else {}
        """The previous primaries that may have further results."""
        self._waiting_tasks: dict[str, list[BlockTask]] = {}
        self._incoming: dict[str, _IncomingResult] = {}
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

    def handle_answer(
        self, peer: str, message: ResultHeader | ResultFragment | ResultsExhausted, squash_count: int
    ) -> None:
        if isinstance(message, ResultsExhausted):
            del self.shards_by_peer[peer]
            self._table.resolved += self._waiting_tasks.pop(peer, ())
            return
        if isinstance(message, ResultHeader):
            incoming = self._incoming[peer] = _IncomingResult(message)
            self._allocate_buffers(incoming)
        else:
            incoming = self._incoming[peer]
            buffers = incoming.buffers
            memory = self._context.store.get_memory(buffers[message.output_index]) if buffers else None
            incoming.assembler.add_fragment(memory, message.offset, message.data)
        if not incoming.assembler.missing_bytes:
            if incoming.buffers and incoming.header.squash_count == squash_count:
                self._cache.insert_result(decode_cached_result(incoming.header.record), incoming.buffers)
            self._context.release_buffers(self._incoming.pop(peer).buffers)
            self._idle_peers.append(peer)

    def _allocate_buffers(self, incoming: _IncomingResult) -> None:
        try:
            for nbytes in incoming.header.output_sizes:
                incoming.buffers.append(self._context.store.allocate(nbytes))
        except StorageFullError:
            self._context.release_buffers(incoming.buffers)

    def close(self) -> None:
        for incoming in self._incoming.values():
            self._context.release_buffers(incoming.buffers)


def _find_moved_shards(context: EpochContext, previous_view: View) -> dict[str, list[int]]:
    """Return the shards whose primary this node has become, by the address of their previous one."""
    shards_by_peer: dict[str, list[int]] = {}
    for shard in context.primary_shards:
        if shard < len(previous_view.shards) and previous_view.shards[shard].holders:
            member = previous_view.members[previous_view.get_primary_index(shard)]
            if member != context.member and member in context.view.members:
                shards_by_peer.setdefault(member.address, []).append(shard)
    return shards_by_peer
