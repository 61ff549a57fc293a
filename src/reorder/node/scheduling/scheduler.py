"""Expands launches into block tasks, admits them in program order, and tracks their inputs.

Admission is first in, first out, so whatever holds a transfer buffer is older than whatever waits for one,
and the oldest task in the cluster can always proceed.
"""

from collections import deque
from collections.abc import Iterator
from functools import partial

from reorder.node.context import EpochContext
from reorder.node.scheduling.issue import IssueQueue
from reorder.node.scheduling.task import BlockTask, NodeLaunch
from reorder.node.scheduling.uploads import UploadReceiver
from reorder.node.transfer.fetch import BlockFetcher, Transfer, describe_lost_block
from reorder.node.transfer.supply import BlockSupply
from reorder.primitives.stage import Descriptor, group_reads, make_decoder
from reorder.protocol.grid import is_empty_region
from reorder.protocol.messages import (
    DefinePayloads,
    Dispatch,
    FaultKind,
    TaskFault,
    TaskKey,
    TaskOutput,
    Upload,
)
from reorder.protocol.version import BlockKey, Version
from reorder.storage.interface import Buffer, StorageFullError

ADMITTED_TASKS_PER_EXECUTOR = 64
FETCH_FRACTION = 0.25
"""Share of the arena that remote inputs of admitted tasks may take."""

_decode_descriptor = make_decoder(Descriptor)


class Scheduler:
    def __init__(
        self, context: EpochContext, supply: BlockSupply, fetcher: BlockFetcher, issue: IssueQueue
    ) -> None:
        self.context = context
        self.supply = supply
        self._fetcher = fetcher
        self._issue = issue
        self._store = context.store
        self._uploads = UploadReceiver(context.store)
        self._payloads: dict[bytes, bytes] = {}
        self._launches: dict[int, NodeLaunch] = {}
        self._last_sequence = 0
        self._backlog: deque[tuple[NodeLaunch, Iterator[BlockTask]]] = deque()
        self._admitted: dict[BlockTask, None] = {}
        self._resolved: deque[BlockTask] = deque()
        """Tasks whose inputs have all arrived. A queue, so that a chain of shared blocks does not recurse."""
        self._max_admitted = ADMITTED_TASKS_PER_EXECUTOR * context.member.executor_count
        self._max_fetch_bytes = FETCH_FRACTION * context.member.memory_bytes

    def define_payloads(self, command: DefinePayloads) -> None:
        if command.replace:
            self._payloads.clear()
        self._payloads.update(command.payloads)

    def handle_dispatch(self, command: Dispatch) -> None:
        payloads: dict[bytes, bytes | None] = {digest: self._payloads[digest] for digest in command.digests}
        launch = NodeLaunch(command, _decode_descriptor(command.descriptor), payloads)
        self._launches[launch.sequence] = launch
        self._last_sequence = launch.sequence
        self._backlog.append((launch, self._enumerate_tasks(launch)))
        self._share_backup_blocks(launch)

    def handle_upload(self, upload: Upload) -> None:
        if not self._is_obsolete(upload.sequence):
            self._uploads.handle_upload(upload)

    def _is_obsolete(self, sequence: int) -> bool:
        return sequence <= self._last_sequence and sequence not in self._launches

    def _share_backup_blocks(self, launch: NodeLaunch) -> None:
        """Give the untouched blocks of a partial write their new name here too, so no cut copies them."""
        for stage in launch.descriptor.stages:
            if stage.base is None:
                continue
            for shard in self.context.held_shards:
                if self.context.get_primary(shard) != self.context.index:
                    for block in stage.loop.placement.get_blocks(shard):
                        if (stage.base.id, block) in self._store and stage.is_block_shared(block):
                            self._store.alias((stage.outputs[0].version.id, block), (stage.base.id, block))

    def _enumerate_tasks(self, launch: NodeLaunch) -> Iterator[BlockTask]:
        for stage_index, stage in enumerate(launch.descriptor.stages):
            get_blocks = stage.loop.placement.get_blocks
            for shard in self.context.primary_shards:
                for block in get_blocks(shard):
                    task = BlockTask(launch, stage_index, shard, block)
                    if launch.limit is None or task.key <= launch.limit:
                        yield task
                    elif (launch.sequence, stage_index, 0) > launch.limit:
                        return

    def advance(self) -> None:
        """Admit what fits, and hand the tasks whose inputs exist to the issue queue."""
        while True:
            while self._resolved:
                self._start_task(self._resolved.popleft())
            if not self._backlog or len(self._admitted) >= self._max_admitted:
                return
            if self._admitted and self._fetcher.reserved_bytes > self._max_fetch_bytes:
                return
            launch, tasks = self._backlog[0]
            if (task := next(tasks, None)) is None:
                self._backlog.popleft()
                self._close_launch(launch)
            else:
                self._admit_task(task)

    def _admit_task(self, task: BlockTask) -> None:
        context, stage = self.context, task.stage
        self._admitted[task] = None
        task.launch.open_count += 1
        task.waiting_count = 1
        if stage.base is not None and stage.is_block_shared(task.block):
            self.require_local_block(task, (stage.base.id, task.block), stage.base)
        elif not stage.is_upload:
            for key, (version, region) in group_reads(stage.get_block_reads(task.block)).items():
                if task.is_cancelled:
                    return
                # A former holder's copy does not count: it may be discarded before the task is issued.
                holders = context.shards[version.placement.get_shard(key[1])].holders
                if holders[0] == context.index or (context.index in holders and key in self._store):
                    self.require_local_block(task, key, version)
                    continue
                on_arrival = partial(self._handle_transfer, task)
                task.waiting_count += 1
                task.transfers.append(self._fetcher.fetch_part(version, key[1], region, task, on_arrival))
                if task.transfers[-1].has_arrived:
                    on_arrival(task.transfers[-1])
        self._resolve_input(task)

    def require_local_block(self, task: BlockTask, key: BlockKey, version: Version) -> None:
        task.local_blocks[key] = version
        if key not in self._store and not is_empty_region(version.get_block_region(key[1])):
            task.waiting_count += 1
            self.supply.wait_for_block(key, task, partial(self._handle_local_block, task, key))

    def _handle_local_block(self, task: BlockTask, key: BlockKey, exists: bool) -> None:
        if exists:
            self._resolve_input(task)
        else:
            self.fail_task(task, FaultKind.DATA_LOST, describe_lost_block(key).encode())

    def _handle_transfer(self, task: BlockTask, transfer: Transfer) -> None:
        if transfer.failure is None:
            self._resolve_input(task)
        else:
            self.fail_task(task, transfer.failure[0], transfer.failure[1].encode())

    def _resolve_input(self, task: BlockTask) -> None:
        task.waiting_count -= 1
        if not task.waiting_count:
            self._resolved.append(task)

    def _start_task(self, task: BlockTask) -> None:
        stage = task.stage
        if task.is_cancelled:
            return
        if stage.base is not None and stage.is_block_shared(task.block):
            key = (stage.outputs[0].version.id, task.block)
            if (stage.base.id, task.block) in self._store:
                self._store.alias(key, (stage.base.id, task.block))
                self.supply.announce_block(key)
            elif not is_empty_region(stage.base.get_block_region(task.block)):
                self.require_local_block(task, (stage.base.id, task.block), stage.base)
                return
            self.end_task(task)
        elif not stage.is_upload:
            self._issue.add_task(task, self)
        elif is_empty_region(stage.outputs[0].version.get_block_region(task.block)):
            self.end_task(task)
        else:
            key = (stage.outputs[0].version.id, task.block)
            self._uploads.wait_for_upload(key, partial(self._finish_upload, task))

    def _finish_upload(self, task: BlockTask, buffer: Buffer | StorageFullError) -> None:
        if isinstance(buffer, StorageFullError):
            self.fail_task(task, FaultKind.STORAGE_FULL, str(buffer).encode())
        else:
            task.output_buffers.append(buffer)
            self.complete_task(task, [])

    def complete_task(self, task: BlockTask, outputs: list[tuple[str, str]]) -> None:
        """Name the task's output blocks and wake their readers."""
        for output, buffer in zip(task.stage.outputs, task.output_buffers, strict=True):
            self._store.insert((output.version.id, task.block), buffer)
            self.supply.announce_block((output.version.id, task.block))
        self.context.tree.outputs += [TaskOutput(task.key, channel, text) for channel, text in outputs]
        self.end_task(task)

    def fail_task(self, task: BlockTask, kind: FaultKind, detail: bytes, tile: int | None = None) -> None:
        """Report a fault, and stop the local work that it dooms without waiting for the driver's Squash."""
        if task.is_cancelled:
            return
        key = task.key if tile is None else (task.key[0], task.key[1], tile)
        self.context.tree.launches.record_fault(TaskFault(key, kind, detail))
        self.cancel_task(task)
        self.squash_tasks(key)

    def squash_tasks(self, key: TaskKey) -> None:
        """Cancel every task that starts after key."""
        for launch in self._launches.values():
            if launch.sequence >= key[0]:
                launch.limit = min(launch.limit or key, key)
        for task in [task for task in self._admitted if task.key > key]:
            self.cancel_task(task)
        while self._backlog and (self._backlog[-1][0].sequence, 0, 0) > key:
            self._close_launch(self._backlog.pop()[0])
        self._uploads.discard_blocks(self._is_obsolete)

    def cancel_task(self, task: BlockTask) -> None:
        """End a task without a result. If it is running, its buffers stay pinned until its executor stops."""
        task.is_cancelled = True
        if task.slot is not None:
            self._issue.stop_task(task.slot)
        for key in task.local_blocks:
            self.supply.cancel_wait(key, task)
        if task.stage.is_upload:
            self._uploads.cancel_wait((task.stage.outputs[0].version.id, task.block))
        self.end_task(task)

    def end_task(self, task: BlockTask) -> None:
        if task.slot is None:
            self.release_task(task)
        del self._admitted[task]
        self._close_launch(task.launch)

    def release_task(self, task: BlockTask, corrupt_transfer: Transfer | None = None) -> None:
        self.release_buffers(task)
        while task.transfers:
            transfer = task.transfers.pop()
            self._fetcher.release_transfer(transfer, task, transfer is corrupt_transfer)

    def release_buffers(self, task: BlockTask) -> None:
        for buffers in (task.input_buffers, task.output_buffers):
            while buffers:
                self._store.release(buffers.pop())

    def _close_launch(self, launch: NodeLaunch) -> None:
        launch.open_count -= 1
        if not launch.open_count:
            del self._launches[launch.sequence]
            self.context.tree.launches.finish_command(launch.sequence)

    def close(self) -> None:
        self.squash_tasks((0, 0, 0))
        self._uploads.discard_blocks(lambda sequence: True)
